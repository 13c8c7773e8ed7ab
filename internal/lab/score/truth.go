package score

import (
	"slices"
	"sort"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
)

// truth says which paths an occurrence is judged on, as other events come and go. It is in time order.
// Its first stage, which also holds for all earlier times, is the frozen truth.
type truth []stage

// stage is the truth from one time until the next stage's.
type stage struct {
	from time.Duration
	// affected holds the paths that have been so from the start, or for as long as the product has to find them.
	affected network.Paths
	// owed holds those of them that are neither stale nor touched by background change: total in all.
	owed  network.Paths
	total int
	// ever holds the paths that have been affected by now. Those that are not owed are left out of both sides.
	ever network.Paths
	// held holds those that are affected now, however lately.
	held network.Paths
}

// newTruth follows the affected paths through their revisions until end.
func newTruth(first network.Paths, revisions []network.Revision, noise network.Paths, end time.Duration) truth {
	var times []time.Duration
	for _, r := range revisions {
		times = append(times, r.At, r.At+Checkpoint)
	}
	slices.Sort(times)
	t := truth{newStage(never, first, nil, noise)}
	for _, from := range slices.Compact(times) {
		if from >= end {
			break
		}
		same := func(a, b network.Paths) bool {
			return slices.EqualFunc(a, b, func(x, y *roaring.Bitmap) bool { return x.Equals(y) })
		}
		if next := newStage(from, first, revisions, noise); !same(next.affected, t.last().affected) || !same(next.ever, t.last().ever) || !same(next.held, t.last().held) {
			t = append(t, next)
		}
	}
	return t
}

func newStage(from time.Duration, first network.Paths, revisions []network.Revision, noise network.Paths) stage {
	s := stage{from: from, affected: slices.Clone(first), ever: slices.Clone(first), held: slices.Clone(first), owed: make(network.Paths, len(first))}
	cores.Each(len(first), func(vp int) {
		for _, r := range revisions {
			if r.At > from {
				break
			}
			s.ever[vp], s.held[vp] = roaring.Or(s.ever[vp], r.Affected[vp]), r.Affected[vp]
			if r.At+Checkpoint <= from {
				s.affected[vp] = r.Affected[vp]
			} else {
				s.affected[vp] = roaring.And(s.affected[vp], r.Affected[vp])
			}
		}
		s.owed[vp] = roaring.AndNot(s.affected[vp], noise[vp])
	})
	s.total = s.owed.Count()
	return s
}

func (t truth) frozen() truth { return t[:1] }

func (t truth) last() *stage { return &t[len(t)-1] }

func (t truth) at(when time.Duration) *stage {
	return &t[sort.Search(len(t), func(i int) bool { return t[i].from > when })-1]
}

// everOwed returns the paths that some stage owes.
func (t truth) everOwed() network.Paths {
	paths := slices.Clone(t[0].owed)
	for _, s := range t[1:] {
		for vp := range paths {
			paths[vp] = roaring.Or(paths[vp], s.owed[vp])
		}
	}
	return paths
}

// moveOf returns a path's routes without o and with it, as of when it first became one of o's.
func (s *Scorer) moveOf(o *occurrence, p Path) (old, next network.Truth) {
	first := max(slices.IndexFunc(o.truth, func(s stage) bool { return s.ever[p.VP].Contains(p.Dest) }), 0)
	return s.net.WithoutAndWith(o.Occurrence, max(o.truth[first].from, o.Converged()), p.VP, int(p.Dest))
}
