package score

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
)

// RoutesSample is the most paths of one occurrence whose routes are checked.
const RoutesSample = 2000

// occurrence is one true event, and what was recorded about it.
type occurrence struct {
	*network.Occurrence
	index int
	// end is the undo or the end of the run, and checkpoint the time of the scores that end in _120.
	end, checkpoint time.Duration
	// noise holds the paths that are left out, and scored the affected ones that are not: total in all.
	noise, scored network.Paths
	total         int

	sample []sampled
	// readings is in the order of time.
	readings []reading
	// ledgers is nil until the checkpoint.
	ledgers map[*round]*snapshot

	// counts has an entry for each poll once the record has been replayed.
	counts []count
}

// sampled is a path whose routes are checked.
type sampled struct {
	Path
	old, new network.Truth
	// served is what the product said at the checkpoint, kept to explain wrong routes.
	served map[*round]Routes
}

// reading says which of the sampled paths each round served with the right routes.
type reading struct {
	at    time.Duration
	right map[*round]*roaring.Bitmap
}

func (s *Scorer) newOccurrence(index int, truth *network.Occurrence) *occurrence {
	o := &occurrence{Occurrence: truth, index: index, end: min(truth.Undo, s.net.Scenario.Duration)}
	o.checkpoint = min(o.At+Checkpoint, o.end)
	o.noise, o.scored = s.noiseUntil(o.end), make(network.Paths, len(s.vps))
	cores.Each(len(s.vps), func(vp int) { o.scored[vp] = roaring.AndNot(o.Affected[vp], o.noise[vp]) })
	o.total = size(o.scored...)
	for _, p := range draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, uint64(index))), o.scored, RoutesSample) {
		o.sample = append(o.sample, sampled{Path: p, old: s.net.Before(truth, p.VP, int(p.Dest)), new: s.net.After(truth, p.VP, int(p.Dest))})
	}
	return o
}

// draw picks up to n different paths from sets, which is indexed by vantage point, each with the same chance.
func draw(random *rand.Rand, sets []*roaring.Bitmap, n int) []Path {
	total, ranks := size(sets...), roaring.New()
	for last := max(total-n, 0); last < total; last++ { // Floyd's algorithm
		if !ranks.CheckedAdd(uint32(random.IntN(last + 1))) {
			ranks.Add(uint32(last))
		}
	}
	var paths []Path
	vp, before := 0, 0
	for rank := range roaring.Values(ranks) {
		for int(rank)-before >= size(sets[vp]) {
			vp, before = vp+1, before+size(sets[vp])
		}
		dest, _ := sets[vp].Select(rank - uint32(before)) // the rank is in range
		paths = append(paths, Path{vp, dest})
	}
	return paths
}

func size(sets ...*roaring.Bitmap) int {
	n := 0
	for _, set := range sets {
		n += int(set.GetCardinality())
	}
	return n
}

// mayExplain reports whether o began before r was opened.
func (s *Scorer) mayExplain(o *occurrence, r *round) bool { return o.At <= s.polls[r.told[0].at] }

// sampleRoutes reads the routes of o's sample from each round that reports them and may come to be credited to o.
func (s *Scorer) sampleRoutes(ctx context.Context, o *occurrence) error {
	ask := map[*round][]uint32{}
	for i, p := range o.sample {
		for r, a := range s.vps[p.VP].live {
			if a.reported.Contains(p.Dest) && s.mayExplain(o, r) {
				ask[r] = append(ask[r], uint32(i))
			}
		}
	}
	now := reading{right: map[*round]*roaring.Bitmap{}}
	for r, indexes := range ask {
		paths := make([]Path, len(indexes))
		for j, i := range indexes {
			paths[j] = o.sample[i].Path
		}
		served, err := s.product.Routes(ctx, r.id, paths)
		if err != nil {
			return fmt.Errorf("reading routes of event %d: %w", r.id, err)
		}
		now.right[r] = roaring.New()
		for j, i := range indexes {
			p := &o.sample[i]
			if s.rightOld(o, p, served[j]) && s.rightNew(o, p, served[j], s.cfg.Clock()) {
				now.right[r].Add(i)
			} else if s.cfg.Clock()+PollEvery > o.checkpoint && o.ledgers == nil {
				p.keep(r, served[j])
			}
		}
		now.right[r].RunOptimize()
	}
	now.at = s.cfg.Clock()
	o.readings = append(o.readings, now)
	return nil
}

func (p *sampled) keep(r *round, served Routes) {
	if p.served == nil {
		p.served = map[*round]Routes{}
	}
	p.served[r] = served
}

// rightOld also accepts the route just before o, which is another only if a second event came while o converged.
func (s *Scorer) rightOld(o *occurrence, p *sampled, served Routes) bool {
	return served.Old != nil && (p.old.Matches(*served.Old) || s.routeAt(o.At-1, p.Path).Matches(*served.Old))
}

// rightNew also accepts the route that a later event has moved the path to.
func (s *Scorer) rightNew(o *occurrence, p *sampled, served Routes, now time.Duration) bool {
	if served.New == nil {
		return false
	}
	return p.new.Matches(*served.New) || now >= o.Converged() && !p.old.Matches(*served.New) && s.routeAt(now, p.Path).Matches(*served.New)
}

func (s *Scorer) routeAt(t time.Duration, p Path) network.Truth {
	return s.net.RouteAt(t, p.VP, int(p.Dest))
}
