package digest

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// A round may move a path that something else has cut off farther along. That outage is not the round's.

// Elsewhere reports whether a path's traces of some times stop at another fault than a round's.
type Elsewhere func(dest route.Addr, usual, cut route.Route, first, last route.Time) bool

// Spare takes such outages from a round, and goes before Follow. It returns the one that most of its traced paths have come to have, or nil.
func (r Round) Spare(s Sample, elsewhere Elsewhere) *Rider {
	trails := map[Name]route.Trail{}
	for _, t := range r.Trails {
		trails[Name{t.VP, t.Dest}] = t
	}
	traced := map[Name]bool{}
	var apart []route.Trail
	for _, some := range []Sample{s, r.Others} {
		for i := range some {
			name := Name{some[i].vp, some[i].dest}
			t := trails[name]
			some[i].inherit(t)
			m := some[i]
			test := func(cut route.Route) bool {
				times := timesOf(t, cut, max(m.new.At, r.Began))
				return route.ReachOf(m.usual, cut) == route.Short && elsewhere(m.dest, m.usual, cut, slices.Min(times), slices.Max(times))
			}
			some[i].spared, some[i].darkBefore = test, t.Last.Stop.Broken() && test(t.Last)
			if some[i].darkBefore || len(t.Stays) == 0 || m.added || traced[name] {
				continue
			}
			traced[name] = true
			if t.Stays = slices.DeleteFunc(slices.Clone(t.Stays), func(s route.Stay) bool { return !test(s.Route) }); len(t.Stays) > 0 {
				t.Usual, apart = m.usual, append(apart, t)
			}
		}
	}
	if len(apart) == 0 || 2*len(apart) < len(traced) {
		return nil
	}
	return riderOf(r, s, apart)
}

// timesOf returns when a trail last had a route, or else some time. One from before the round is none of its passing harm.
func timesOf(t route.Trail, r route.Route, otherwise route.Time) []route.Time {
	if t.Last.Equal(r) {
		return []route.Time{never}
	}
	for _, stay := range slices.Backward(t.Stays) {
		if stay.Route.Equal(r) {
			return stay.Times
		}
	}
	return []route.Time{otherwise}
}

func (m move) spares(r route.Route) bool { return m.spared != nil && m.spared(r) }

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
	movedElsewhere := m.spares(cut) || !m.known && reroute || m.known && passesBy(cut, m.new.Route) ||
		slices.ContainsFunc(t.Stays, func(s route.Stay) bool { return passesBy(cut, s.Route) })
	if route.ReachOf(m.usual, cut) == route.Short && movedElsewhere {
		m.earlier = &cut
	}
}

// asBefore reports whether a route stops at that earlier break, or at any other that is not the round's.
func (m move) asBefore(r route.Route) bool {
	return m.earlier != nil && sameEnd(*m.earlier, r) || m.spares(r)
}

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
