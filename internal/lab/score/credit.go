package score

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/store/event"
)

// credit is what explains a round. It goes by every path that the round ever reported, so that taking a claim back does
// not hide it. Paths that it passed to another event are that one's, unless it was merged or passed on all.
type credit struct {
	// to is nil if no true event does.
	to *occurrence
	// frozen is what to would be by the frozen truth.
	frozen *occurrence
	// background says that stale imports and background change explain more than any true event.
	background bool
	// paths counts all the round's paths, stale those whose import was, and unmoved those that never changed.
	paths, stale, unmoved int
	// handed counts those that it passed on.
	handed int
}

// isFalse leaves stale imports out, so that they cannot pad a wrong guess.
func (c credit) isFalse() bool { return c.unmoved*2 > c.paths-c.stale }

// creditRounds credits every round that was shown, and counts the events.
func (s *Scorer) creditRounds(result *Result) {
	cores.Each(len(s.shown), func(i int) {
		r := s.shown[i]
		r.credit = s.creditOf(r, s.polls[r.told[0].at])
		r.credit.frozen = s.creditOf(r, never).to
	})
	background, untrue := map[event.ID]bool{}, map[event.ID]bool{}
	for _, r := range s.shown {
		if o := r.credit.to; o != nil {
			o.rounds = append(o.rounds, r)
		}
		if r.credit.isFalse() {
			untrue[r.id] = true
		} else if r.credit.background {
			background[r.id] = true
		}
	}
	result.ReportedEvents, result.BackgroundEvents, result.FalseEvents = len(s.latest), len(background), len(untrue)
}

// creditOf goes by the paths that each occurrence had affected by a time, less its noise.
func (s *Scorer) creditOf(r *round, by time.Duration) credit {
	var c credit
	opened, background := s.polls[r.told[0].at], 0
	explained := make([]int, len(s.occurrences))
	for _, vp := range r.vps {
		a := s.vps[vp].accounts[r]
		c.paths, c.handed = c.paths+size(a.ever), c.handed+size(a.handed)
	}
	for _, vp := range r.vps {
		paths := s.vps[vp].accounts[r].ever
		if paths.IsEmpty() {
			continue
		}
		rest := roaring.AndNot(paths, s.noise[vp])
		c.stale += int(paths.AndCardinality(s.net.Stale()[vp]))
		if c.handed < c.paths && r.last().Status != event.Merged {
			paths = s.vps[vp].accounts[r].kept()
		}
		background += int(paths.AndCardinality(s.noise[vp]))
		explains := func(o *occurrence, paths *roaring.Bitmap) int {
			own := roaring.And(paths, o.truth.at(by).ever[vp])
			return size(own) - int(own.AndCardinality(o.noise[vp]))
		}
		// An event that was undone before the round opened no longer affects the paths of one that is in force.
		unclaimed := roaring.And(rest, paths)
		for _, o := range s.occurrences {
			if s.mayExplain(o, r) && opened <= o.Undo {
				explained[o.index] += explains(o, paths)
				unclaimed.AndNot(o.truth.at(by).ever[vp])
			}
		}
		for _, o := range s.occurrences {
			if opened > o.Undo {
				explained[o.index] += explains(o, unclaimed)
			}
			rest.AndNot(o.Affected[vp])
			// A path may enter only because o keeps another event from moving it.
			for dest := range roaring.Values(roaring.And(rest, o.truth.last().ever[vp])) {
				if _, next := s.moveOf(o, Path{vp, dest}); !next.Equal(s.net.Before(o.Occurrence, vp, int(dest)).Route) {
					rest.Remove(dest)
				}
			}
		}
		c.unmoved += size(rest)
	}
	most := 0
	for _, o := range s.occurrences {
		// Of two that explain as much, the later is what made the product open it.
		if n := explained[o.index]; n > most || n == most && n > 0 && o.At >= c.to.At {
			c.to, most = o, n
		}
	}
	// An event on another's detour has hardly a path that the other lacks, so a few strays must not decide between them.
	for _, o := range s.occurrences {
		if n := explained[o.index]; n > 0 && 10*n >= 9*most && o.At > c.to.At && o.At <= s.firstSign(r) {
			c.to = o
		}
	}
	if background > most {
		c.to, c.background = nil, true
	}
	return c
}
