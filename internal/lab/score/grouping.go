package score

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
)

// foundAndSwallowed returns the shares of o's paths that any open round reports at the checkpoint, and that only rounds
// of events which did not move them do.
func (s *Scorer) foundAndSwallowed(o *occurrence) (float64, float64) {
	stage, found, swallowed := o.truth.at(o.checkpoint), 0, 0
	for vp, owed := range stage.owed {
		if owed.IsEmpty() {
			continue
		}
		reports, explained := s.reportsAt(vp, s.pollsUntil(o.checkpoint), func(*round) bool { return true }), roaring.New()
		for r, paths := range reports {
			if by := r.credit.to; by != nil && o.checkpoint <= by.Undo+grace {
				explained.Or(roaring.And(paths, by.truth.at(o.checkpoint).ever[vp]))
			}
		}
		reported := roaring.And(reports.any(), owed)
		found, swallowed = found+size(reported), swallowed+size(roaring.AndNot(reported, explained))
	}
	return share(found, stage.total), share(swallowed, stage.total)
}

// scoreUnmoved finds the most paths that were reported at one poll though nothing had moved them: for each occurrence, and in all.
func (s *Scorer) scoreUnmoved(result *Result) {
	all := len(s.occurrences)
	sums := make([][]int, all+1)
	for i := range sums {
		sums[i] = make([]int, len(s.polls))
	}
	var mu sync.Mutex
	cores.Each(len(s.vps), func(vp int) {
		s.eachUnmoved(vp, func(at poll, unmoved byRound) {
			mu.Lock()
			defer mu.Unlock()
			for _, o := range s.occurrences {
				sums[o.index][at] += size(unmoved.of(o))
			}
			sums[all][at] += size(unmoved.any())
		})
	})
	for _, o := range s.occurrences {
		e := &result.Events[o.index]
		e.UnmovedPeak = share(slices.Max(sums[o.index]), e.Affected)
	}
	result.UnmovedPeakPaths = slices.Max(sums[all])
}

// eachUnmoved goes through the polls at which some rounds report paths of a vantage point that neither the background
// nor any occurrence begun by then has moved.
func (s *Scorer) eachUnmoved(vp int, do func(poll, byRound)) {
	steps, moved, unmoved := s.vps[vp].steps, s.noise[vp].Clone(), byRound{}
	begun := make([]bool, len(s.occurrences))
	for at := range poll(len(s.polls)) {
		for ; len(steps) > 0 && steps[0].at == at; steps = steps[1:] {
			r, change := steps[0].round, steps[0].reported
			unmoved[r] = roaring.Or(roaring.AndNot(cmp.Or(unmoved[r], none), change.off), roaring.AndNot(change.on, moved))
		}
		for _, o := range s.occurrences {
			if !begun[o.index] && o.At <= s.polls[at] {
				begun[o.index] = true
				moved.Or(o.truth.last().ever[vp])
				for _, paths := range unmoved {
					paths.AndNot(moved)
				}
			}
		}
		if maps.DeleteFunc(unmoved, func(_ *round, paths *roaring.Bitmap) bool { return paths.IsEmpty() }); len(unmoved) > 0 {
			do(at, unmoved)
		}
	}
}
