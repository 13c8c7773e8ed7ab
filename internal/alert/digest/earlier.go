package digest

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// A round may move a path that something else has cut off farther along. That outage is not the round's.

// passesBy reports whether a route gets to the break of one that was cut off, having moved on the way there.
func passesBy(cut, moved route.Route) bool {
	return cut.Last().Answers() && moved.Crosses(cut.Last()) && slices.ContainsFunc(route.Diff(cut, moved), func(z route.Zone) bool { return z.Join.Answers() })
}

func sameEnd(a, b route.Route) bool { return a.Stop == b.Stop && a.Last() == b.Last() }

// mostGetThrough reports whether most of some paths that have a new route arrive by it.
func mostGetThrough(all []*move) bool {
	var n [lots]int
	for _, m := range all {
		n[m.lot()]++
	}
	return n[rerouted] > n[dark]
}

// findEarlierBreak notes the route on which a path was cut off as the round began, if the round moved it somewhere else.
// A path that is cut off seldom has a new route, so it is enough that the round is a reroute.
func (m *move) findEarlierBreak(t route.Trail, reroute bool) {
	cut := t.Last
	if !cut.Stop.Broken() {
		cut = m.old.Route
	}
	movedElsewhere := !m.known && reroute || m.known && passesBy(cut, m.new.Route) ||
		slices.ContainsFunc(t.Stays, func(s route.Stay) bool { return passesBy(cut, s.Route) })
	if route.ReachOf(m.usual, cut) == route.Short && movedElsewhere {
		m.earlier = &cut
	}
}

// asBefore reports whether a route stops at that earlier break.
func (m move) asBefore(r route.Route) bool { return m.earlier != nil && sameEnd(*m.earlier, r) }

// Hold is a time in which a later round of another event has a path. New is its route in that round, if that was read.
type Hold struct {
	Stretch
	New route.Route
}

// keepsOutage reports whether the path's outage is still this round's at some time, though later rounds have the path.
func (m *move) keepsOutage(at route.Time) bool {
	// Its last trace may be of the later round's making, and so have moved already.
	cut := cmp.Or(m.firstCut, &m.new.Route)
	return !slices.ContainsFunc(m.holds, func(h Hold) bool { return h.covers(at) && !passesBy(*cut, h.New) })
}
