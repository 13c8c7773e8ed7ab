package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A router that drops packets has sites on several links, and only a detour may have brought a path to some of them.
// So whether a path will come back is a question for each site, and not for the event.

// holds reports whether a route is in the cell of a site at which the event has the path.
func (a *account) holds(d routeset.Dest, r route.Route) bool {
	return slices.ContainsFunc(a.parts, func(t *part) bool {
		_, member := t.find(d)
		return member && t.q.Cell.Holds(r)
	})
}

// homes returns the routes that a path may go back to, now that the earlier events which had moved it are over.
// A cut has no detour of its own, so the last route that was measured before it is one, whichever events those were.
func (a *account) homes(d routeset.Dest) []route.Route {
	state, l := a.e.p.state, a.e.ledger()
	homes := state.Homes(l, a.v.VantagePoint, d)
	if len(homes) == 0 && l != nil && a.v.claimed(d) == 1 && a.e.onlyCuts() {
		if before := state.Before(l, a.v.VantagePoint, d); before.Stop == route.Reached {
			return []route.Route{before}
		}
	}
	return homes
}

// homeElsewhere returns a path's home if that crosses the event's hops, but none at which the event has the path.
func (a *account) homeElsewhere(d routeset.Dest) (route.Route, bool) {
	member := func(t *part) bool {
		_, ok := t.find(d)
		return ok
	}
	for _, home := range a.homes(d) {
		if slices.ContainsFunc(a.parts, member) && !a.holds(d, home) {
			return home, true
		}
	}
	return route.Route{}, false
}

// forsaken reports whether a member will not come back to the site when the event ends. It was there by a detour:
// an earlier event's that has been undone, or this one's own.
func (t *part) forsaken(d routeset.Dest) bool {
	state, l, cell := t.e.p.state, t.e.ledger(), t.q.Cell
	if homes := state.Homes(l, t.v.VantagePoint, d); len(homes) > 0 || l == nil || len(t.parts) == 1 {
		return len(homes) > 0 && !cell.Holds(homes[0])
	}
	before := state.Before(l, t.v.VantagePoint, d)
	return !cell.Holds(before) && t.holds(d, before)
}
