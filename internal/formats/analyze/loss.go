package analyze

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// minPaths is the fewest paths that must lose a steady hop together.
	minPaths = 5
	// together is the longest that the first minPaths losses of one event are taken to be apart.
	together = 30 * time.Minute
)

// loss is one hop being left at once by most of the paths that crossed it.
type loss struct {
	at route.Time
	// lost and kept are the spells that were under way at that moment.
	lost, kept []*spell
}

// findLosses weighs each hop at each vantage point, so that an event near one is not drowned by the rest,
// and over all vantage points, since in many campaigns each has only a path or two.
func findLosses(spells []*spell) (losses []*loss) {
	type scope struct {
		hop route.Addr
		vp  route.VP
	}
	var scopes []scope
	members := map[scope][]*spell{}
	add := func(key scope, s *spell) {
		if members[key] == nil {
			scopes = append(scopes, key)
		}
		members[key] = append(members[key], s)
	}
	for _, s := range spells {
		add(scope{s.hop, s.path.vp}, s)
		if !s.hop.Local() {
			add(scope{hop: s.hop}, s)
		}
	}
	for _, key := range scopes {
		if own := members[key]; key.vp != "" || own[0].path.vp != own[len(own)-1].path.vp {
			losses = append(losses, lossesOf(own)...)
		}
	}
	return losses
}

// lossesOf finds the losses among the spells of one hop.
func lossesOf(spells []*spell) (losses []*loss) {
	var ended []*spell
	for _, s := range spells {
		if s.steady() && s.lost != 0 {
			ended = append(ended, s)
		}
	}
	if len(ended) < minPaths {
		return nil
	}
	slices.SortStableFunc(ended, func(a, b *spell) int { return cmp.Compare(a.lost, b.lost) })
	window := min(together, roundOf(ended)/2)
	taken, counts := map[*spell]bool{}, censusOf(spells, ended)
	// A stray loss at the end of one round would date the next round's event too early. So moments that begin
	// a burst of losses are tried first; the rest serve campaigns that spread their traces thinly over the round.
	byStart := slices.SortedStableFunc(slices.Values(spells), func(a, b *spell) int { return cmp.Compare(a.first, b.first) })
	for _, wantBurst := range []bool{true, false} {
		current := sweep{ahead: byStart}
		for i, s := range ended[:len(ended)-minPaths+1] {
			burst := ended[i+minPaths-1].lost.Sub(s.lost) <= window
			if taken[s] || burst != wantBurst || !counts.mayProve(s.lost, window) {
				continue
			}
			if l := lossAt(s.lost, window, current.at(s.lost), taken); l.proven() {
				losses = append(losses, l)
				for _, s := range l.lost {
					taken[s] = true
				}
			}
		}
	}
	return losses
}

// roundOf estimates the time between traces of a path.
func roundOf(ended []*spell) time.Duration {
	gaps := make([]time.Duration, len(ended))
	for i, s := range ended {
		gaps[i] = s.lost.Sub(s.last)
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// sweep goes through a hop's spells in order of time, so that the cost of a moment does not grow with the recording.
type sweep struct{ ahead, underWay []*spell }

// at returns the spells that began before a moment and last until it. Moments must not go back.
func (w *sweep) at(moment route.Time) []*spell {
	for len(w.ahead) > 0 && w.ahead[0].first < moment {
		w.underWay, w.ahead = append(w.underWay, w.ahead[0]), w.ahead[1:]
	}
	w.underWay = slices.DeleteFunc(w.underWay, func(s *spell) bool { return max(s.last, s.lost) < moment })
	return w.underWay
}

// lossAt sorts the paths that crossed a hop just before a moment by what their next trace showed.
func lossAt(at route.Time, window time.Duration, spells []*spell, taken map[*spell]bool) *loss {
	l := &loss{at: at}
	for _, s := range spells {
		switch {
		case taken[s]:
		case s.lost >= at && (s.last < at || s.lost.Sub(at) <= window):
			l.lost = append(l.lost, s)
		case s.last >= at:
			l.kept = append(l.kept, s)
		}
	}
	return l
}

func (l *loss) proven() bool {
	steady := 0
	for _, s := range l.lost {
		if s.steady() {
			steady++
		}
	}
	all := len(l.lost) + len(l.kept)
	// Early in a recording with gaps, many paths are not steady yet. A balancer does not pass for that: a branch
	// that a third of the paths have held for three traces is not one that nine in ten leave.
	deserted := 3*steady >= all && 10*len(l.lost) >= 9*all
	return steady >= minPaths && (2*steady >= all || deserted)
}

// census holds the sorted times at which a hop's spells begin and end. It rules most moments out without
// a pass over the spells, which for a balanced hop would take time quadratic in its paths.
type census struct {
	firsts, ends []route.Time
	// lasts and losts cover the steady spells that were lost.
	lasts, losts []route.Time
}

func censusOf(spells, ended []*spell) (c census) {
	for _, s := range spells {
		c.firsts, c.ends = append(c.firsts, s.first), append(c.ends, max(s.last, s.lost))
	}
	for _, s := range ended {
		c.lasts, c.losts = append(c.lasts, s.last), append(c.losts, s.lost)
	}
	for _, times := range [][]route.Time{c.firsts, c.ends, c.lasts, c.losts} {
		slices.Sort(times)
	}
	return c
}

// mayProve counts some losses twice, so it errs towards yes.
func (c census) mayProve(at route.Time, window time.Duration) bool {
	before := func(times []route.Time, t route.Time) int {
		n, _ := slices.BinarySearch(times, t)
		return n
	}
	gone := before(c.losts, at)
	lost := before(c.lasts, at) - gone + before(c.losts, at.Add(window)+1) - gone
	return lost >= minPaths && 3*lost >= before(c.firsts, at)-before(c.ends, at)
}
