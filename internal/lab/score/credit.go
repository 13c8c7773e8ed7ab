package score

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lab/cores"
)

// credit is what explains a round. It goes by every path that the round ever reported,
// so that taking a claim back does not hide it.
type credit struct {
	// to is nil if no true event does.
	to *occurrence
	// background says that stale imports and background change explain more than any true event.
	background bool
	// paths counts all the round's paths, and unmoved those that never changed.
	paths, unmoved int
}

func (c credit) isFalse() bool { return c.unmoved*2 > c.paths }

// creditRounds credits every round that was shown, and counts the events.
func (s *Scorer) creditRounds(result *Result) {
	cores.Each(len(s.shown), func(i int) { s.shown[i].credit = s.creditOf(s.shown[i]) })
	background, untrue := map[event.ID]bool{}, map[event.ID]bool{}
	for _, r := range s.shown {
		if r.credit.isFalse() {
			untrue[r.id] = true
		} else if r.credit.background {
			background[r.id] = true
		}
	}
	result.ReportedEvents, result.BackgroundEvents, result.FalseEvents = len(s.latest), len(background), len(untrue)
}

func (s *Scorer) creditOf(r *round) credit {
	var c credit
	opened, background := s.polls[r.told[0].at], 0
	explained := make([]int, len(s.occurrences))
	for _, vp := range r.vps {
		paths := s.vps[vp].accounts[r].ever
		if paths.IsEmpty() {
			continue
		}
		rest := roaring.AndNot(paths, s.noise[vp])
		c.paths += size(paths)
		background += size(paths) - size(rest)
		// An event that was undone before the round opened no longer affects the paths of one that is in force.
		unclaimed := rest.Clone()
		for _, o := range s.occurrences {
			if s.mayExplain(o, r) && opened <= o.Undo {
				explained[o.index] += int(paths.AndCardinality(o.scored[vp]))
				unclaimed.AndNot(o.Affected[vp])
			}
		}
		for _, o := range s.occurrences {
			if opened > o.Undo {
				explained[o.index] += int(unclaimed.AndCardinality(o.scored[vp]))
			}
			rest.AndNot(o.Affected[vp])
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
	if background > most {
		c.to, c.background = nil, true
	}
	return c
}

// credited returns the rounds credited to o, in the order in which they were opened.
func (s *Scorer) credited(o *occurrence) []*round {
	var rounds []*round
	for _, r := range s.shown {
		if r.credit.to == o {
			rounds = append(rounds, r)
		}
	}
	return rounds
}
