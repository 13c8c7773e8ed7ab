package main

import (
	"slices"
	"time"
)

var orderChecks = []check{
	{"2a a history is in time order, with each row once", historiesOrdered, func(r *record) {
		forge(r.Histories, anything, func(h *historyRead) { slices.Reverse(h.Times) })
	}},
	{"2b a row that one reader saw, every later reader sees", rowsStay, func(r *record) {
		forge(r.Histories, anything, func(h *historyRead) { h.Times = nil })
	}},
	{"2c no reader sees an older route after a newer one", routesAdvance, func(r *record) {
		forge(r.Routes, func(x *routeRead) bool { return !x.Path.imported() }, func(x *routeRead) { x.Route.At -= time.Hour })
	}},
	{"2d a served route is the history's route of its time", routesMatchHistory, func(r *record) {
		forge(r.Routes, func(x *routeRead) bool { return x.Path.imported() }, func(x *routeRead) { x.Route.Hops[0] = "192.0.2.1" })
	}},
	{"2e a future-dated import is refused", futureRefused, func(r *record) {
		forge(r.Imports, func(w *importWrite) bool { return w.Future }, func(w *importWrite) { w.Stored = true })
	}},
	{"2f an event keeps its id, and its rounds only advance", eventsAdvance, func(r *record) {
		forge(r.Events, anything, func(e *eventRead) { e.Gone = true })
	}},
	{"2g an event's route is the history's, or labelled predicted", movesLabelled, func(r *record) {
		forge(r.Moves, func(m *moveRead) bool { return m.New.Guessed }, func(m *moveRead) { m.New.Guessed = false })
	}},
	{"2h a watch of the events ends as a fresh listing", watchMatches, func(r *record) {
		forge(r.Watched, func(c *watchCopy) bool { return c.Watched == c.Listed }, func(c *watchCopy) { c.Watched = "" })
	}},
}

func historiesOrdered(r *record, v *verdict) {
	for _, h := range r.Histories {
		distinct := len(slices.Compact(slices.Clone(h.Times))) == len(h.Times)
		v.expect(slices.IsSorted(h.Times) && distinct, "%v of %v", h.Call, h.Path)
	}
}

func rowsStay(r *record, v *verdict) {
	for p, reads := range groupBy(r.Histories, func(h historyRead) path { return h.Path }) {
		seen := map[moment]moment{} // when each row was first shown
		for _, h := range reads {
			for _, t := range h.Times {
				if first, ok := seen[t]; !ok || h.Call.End < first {
					seen[t] = h.Call.End
				}
			}
		}
		for t, first := range seen {
			v.expect(routeAt(r.History[p], t).At == t, "the final history of %v lacks the row of %s", p, clock(t))
			for _, h := range reads {
				if first < h.Call.Start {
					v.expect(slices.Contains(h.Times, t), "%v of %v lacks the row of %s", h.Call, p, clock(t))
				}
			}
		}
	}
}

func routesAdvance(r *record, v *verdict) {
	seen := floors[path]{}
	for _, x := range r.Routes {
		seen.note(x.Path, x.Call.End, x.Route.At)
	}
	seen.seal()
	for _, x := range r.Routes {
		want := seen.before(x.Path, x.Call.Start)
		v.expect(x.Route.At >= want, "%v of %v shows %s after %s was seen", x.Call, x.Path, clock(x.Route.At), clock(want))
	}
}

func routesMatchHistory(r *record, v *verdict) {
	for _, x := range r.Routes {
		if x.Route.At != 0 {
			kept := routeAt(r.History[x.Path], x.Route.At)
			v.expect(kept.At != 0 && kept.agrees(x.Route), "%v of %v shows %v from %s, but the history has %v from %s",
				x.Call, x.Path, x.Route.Hops, clock(x.Route.At), kept.Hops, clock(kept.At))
		}
	}
}

func futureRefused(r *record, v *verdict) {
	for _, w := range r.Imports {
		if w.Future {
			v.expect(!w.Stored && routeAt(r.History[w.Path], w.Route.At).At != w.Route.At, "%v of %v", w.Call, w.Path)
		}
	}
}

func eventsAdvance(r *record, v *verdict) {
	stage := func(e eventRead) moment { // a round is open, and then closed
		if e.Open {
			return moment(2 * e.Round)
		}
		return moment(2*e.Round + 1)
	}
	seen := floors[uint64]{}
	for _, e := range r.Events {
		seen.note(e.ID, e.Call.End, stage(e))
	}
	seen.seal()
	for _, e := range r.Events {
		v.expect(!e.Gone && stage(e) >= seen.before(e.ID, e.Call.Start), "%v: event %d is gone (%t), or back in round %d (open: %t)",
			e.Call, e.Asked, e.Gone, e.Round, e.Open)
	}
}

func movesLabelled(r *record, v *verdict) {
	for _, x := range r.Routes {
		v.expect(!x.Route.Guessed, "%v of %v gives a predicted route as the measured one", x.Call, x.Path)
	}
	for _, m := range r.Moves {
		for _, route := range []row{m.Old, m.New} {
			if kept := routeAt(r.History[m.Path], route.At); len(route.Hops) > 0 {
				v.expect(route.Guessed && route.At == 0 || !route.Guessed && kept.At != 0 && kept.agrees(route),
					"at %s event %d gives %v the route %v from %s, but the history has %v", clock(m.At), m.Event, m.Path, route.Hops, clock(route.At), kept.Hops)
			}
		}
	}
}

func watchMatches(r *record, v *verdict) {
	for _, c := range r.Watched {
		v.expect(c.Watched == c.Listed, "watched %q, listed %q", c.Watched, c.Listed)
	}
}
