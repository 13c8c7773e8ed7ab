package score

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
)

// discoverySample is the most discovered routes that are compared with the truth.
const discoverySample = 20_000

// Discovery says how far a cluster that began with no routes has come by the end, and at what price.
type Discovery struct {
	ProbesPerPath float64 `json:"probes_per_path"`
	Known         float64 `json:"known"`
	Right         float64 `json:"right"`
	RightSets     float64 `json:"right_sets"`
}

func (s *Scorer) scoreDiscovery(ctx context.Context, log *network.Log) (*Discovery, error) {
	known := make(network.Paths, len(s.vps))
	var probes atomic.Int64
	err := cores.Try(len(s.vps), func(vp int) error {
		history, err := s.product.History(ctx, vp, 0)
		if err != nil {
			return fmt.Errorf("reading the first routes of %s: %w", s.net.VPs[vp].Name, err)
		}
		known[vp] = roaring.New()
		routed := map[int]time.Duration{}
		for _, c := range history {
			// A route that is mended though the path never moved was still being discovered.
			if known[vp].CheckedAdd(c.Dest) || !s.touched(Path{vp, c.Dest}) {
				routed[int(c.Dest)] = c.At.Sub(s.cfg.Start)
			}
		}
		probes.Add(discoveryProbes(log, vp, routed))
		return nil
	})
	if err != nil {
		return nil, err
	}
	sample, right, among := draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, 11)), known, discoverySample), 0, 0
	for part := range slices.Chunk(sample, currentPerOccurrence) {
		answers, err := s.product.Current(ctx, part)
		if err != nil {
			return nil, fmt.Errorf("reading discovered routes: %w", err)
		}
		for i, a := range answers {
			if a.Route == nil {
				continue
			}
			fit := s.fitAt(s.cfg.Clock(), part[i], &Served{*a.Route, len(a.Choices) > 0, a.Choices})
			if fit.exact {
				right++
			}
			if fit.among {
				among++
			}
		}
	}
	paths := known.Count()
	return &Discovery{share(int(probes.Load()), paths), share(paths, len(s.vps)*len(s.net.Dests)), share(right, len(sample)), share(among, len(sample))}, nil
}

func (s *Scorer) touched(p Path) bool {
	return s.noise[p.VP].Contains(p.Dest) || slices.ContainsFunc(s.occurrences, func(o *occurrence) bool { return o.truth.last().ever[p.VP].Contains(p.Dest) })
}

// discoveryProbes counts a vantage point's probes on paths that had no route yet. routed says when each got it.
// That word is not taken for a route dated before any probe on its path.
func discoveryProbes(log *network.Log, vp int, routed map[int]time.Duration) (probes int64) {
	probed := roaring.New()
	for p := range log.Probes(vp) {
		if probed.CheckedAdd(uint32(p.Dest)) && routed[p.Dest]+traceSpan < p.At {
			delete(routed, p.Dest)
		}
		if at, ok := routed[p.Dest]; !ok || p.At <= at+traceSpan {
			probes++
		}
	}
	return probes
}
