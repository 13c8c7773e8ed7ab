package score

import (
	"cmp"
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
	const partSize = 125
	parts := make([]map[*round]*roaring.Bitmap, (len(o.sample)+partSize-1)/partSize)
	err := cores.Try(len(parts), func(i int) (err error) {
		parts[i], err = s.readRoutes(ctx, o, i*partSize, min((i+1)*partSize, len(o.sample)))
		return err
	})
	if err != nil {
		return err
	}
	now := reading{at: s.cfg.Clock(), right: map[*round]*roaring.Bitmap{}}
	for _, part := range parts {
		for r, right := range part {
			now.right[r] = roaring.Or(right, cmp.Or(now.right[r], none))
		}
	}
	o.readings = append(o.readings, now)
	return nil
}

// readRoutes returns which of o.sample[lo:hi] each round serves with the right routes.
func (s *Scorer) readRoutes(ctx context.Context, o *occurrence, lo, hi int) (map[*round]*roaring.Bitmap, error) {
	ask := map[*round][]int{}
	for i := lo; i < hi; i++ {
		for r, a := range s.vps[o.sample[i].VP].live {
			if a.reported.Contains(o.sample[i].Dest) && s.mayExplain(o, r) {
				ask[r] = append(ask[r], i)
			}
		}
	}
	right := map[*round]*roaring.Bitmap{}
	for r, indexes := range ask {
		paths := make([]Path, len(indexes))
		for j, i := range indexes {
			paths[j] = o.sample[i].Path
		}
		served, err := s.product.Routes(ctx, r.id, paths)
		if err != nil {
			return nil, fmt.Errorf("reading routes of event %d: %w", r.id, err)
		}
		right[r] = roaring.New()
		now := s.cfg.Clock()
		for j, i := range indexes {
			if p := &o.sample[i]; s.rightOld(o, p, served[j]) && s.rightNew(o, p, served[j], now) {
				right[r].AddInt(i)
			} else if o.checkpointDue(now) {
				p.keep(r, served[j])
			}
		}
	}
	return right, nil
}

// checkpointDue reports whether a poll at this time is the last before the checkpoint, or has to stand in for that.
func (o *occurrence) checkpointDue(now time.Duration) bool {
	return o.ledgers == nil && now+PollEvery > o.checkpoint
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
