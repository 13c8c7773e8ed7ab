package network

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

var (
	luckFile = flag.String("scenario", "", "the scenario file for BenchmarkLuck")
	luckSeed = flag.Int("seed", -1, "replaces its seed")
)

// BenchmarkLuck prints, for each event, the share of its paths that a balancer's hash moved while other flows with
// the same old route stayed. No method can infer those, so it also gives the least time in which to probe them.
func BenchmarkLuck(b *testing.B) {
	if *luckFile == "" {
		b.Skip("needs -scenario")
	}
	s, err := scenario.Load(*luckFile)
	if err != nil {
		b.Fatal(err)
	}
	if *luckSeed >= 0 {
		s.Seed = uint64(*luckSeed)
	}
	n, err := Build(s)
	if err != nil {
		b.Fatal(err)
	}
	for _, o := range n.Occurrences {
		paths, stride := o.Affected.sample(4000)
		odds := make([]float64, len(paths))
		cores.Each(len(paths), func(i int) { odds[i] = n.fabric.(*internet).odds(o, paths[i]) })
		lucky, probes := 0, make([]float64, len(n.VPs))
		for i, p := range paths {
			if odds[i] < 0.9 {
				lucky++
				probes[p.vp] += float64(stride) / odds[i]
			}
		}
		share, all := float64(lucky)/float64(len(paths)), 0.0
		for _, p := range probes {
			all += p
		}
		needed := math.Max(0, 1-0.01/share)
		fmt.Printf("%-22s %8d paths, %5.1f%% by hash: %7.0f probes, %4.0f s at the busiest vantage point\n",
			o.Event.ID, o.Affected.Count(), 100*share, needed*all, needed*slices.Max(probes)/float64(s.Budget))
	}
}

// odds returns the share of flows that the event moves, among those that take an affected path's old route.
func (g *internet) odds(o *Occurrence, p path) float64 {
	old, next := g.tripAt(before(o), p.vp, p.dest), g.tripAt(after(o), p.vp, p.dest)
	var out trail
	old.walk(route.MaxHops, &out)
	own, alike, moved := g.fingerprint(&out, p.dest), 1, 1
	for try := uint64(1); try < 400 && alike < 24; try++ {
		old.flow, next.flow = mix(try), mix(try)
		if old.walk(route.MaxHops, &out); g.fingerprint(&out, p.dest) == own {
			if alike++; g.differ(&old, &next) {
				moved++
			}
		}
	}
	return float64(moved) / float64(alike)
}
