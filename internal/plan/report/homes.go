package report

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A router that drops packets has sites on several links, and only a detour may have brought a path to some of them.
// So whether a path will come back is a question for each site, and not for the event.

// OldRoute returns a path's route from before the round, or none if that has no ledger yet.
func (a *Account) OldRoute(d routeset.Dest) (r route.Route) {
	if l := a.e.Ledger(); l != nil {
		r = a.e.p.State.Before(l, a.v.VantagePoint, d)
	}
	return r
}

// Holds reports whether a route is in the cell of a site at which the event has the path.
func (a *Account) Holds(d routeset.Dest, r route.Route) bool {
	return slices.ContainsFunc(a.estimates, func(t *Estimate) bool {
		return t.Includes(d) && t.Site.Cell.Holds(r)
	})
}

// homes returns the routes that a path may go back to, now that the earlier events which had moved it are over.
// A cut has no detour of its own, so the last route that was measured before it is one, whichever events those were.
func (a *Account) homes(d routeset.Dest) []route.Route {
	state, l := a.e.p.State, a.e.Ledger()
	homes := state.Homes(l, a.v.VantagePoint, d)
	if len(homes) == 0 && l != nil && a.v.Claimed(d) == 1 && a.e.OnlyCuts() {
		if before := state.Before(l, a.v.VantagePoint, d); before.Stop == route.Reached {
			return []route.Route{before}
		}
	}
	return homes
}

// homeElsewhere returns a path's home if that crosses the event's hops, but none at which the event has the path.
func (a *Account) homeElsewhere(d routeset.Dest) (route.Route, bool) {
	member := func(t *Estimate) bool { return t.Includes(d) }
	for _, home := range a.homes(d) {
		if slices.ContainsFunc(a.estimates, member) && !a.Holds(d, home) {
			return home, true
		}
	}
	return route.Route{}, false
}

// Home returns an empty route for a path that has one, but was never seen there.
func (a *Account) Home(d routeset.Dest) (r route.Route, ok bool) {
	if r, ok = a.e.p.State.Home(a.e.Ledger(), a.v.VantagePoint, d); ok {
		return r, true
	}
	if r, ok = a.homeElsewhere(d); ok {
		return r, true
	}
	return r, slices.ContainsFunc(a.e.p.scene.Ended(), func(host *scene.Footprint) bool {
		return host.Opened != 0 && cause.During(host.Event, a.e.Event) && max(a.v.Discovered, a.desk.imports.read) >= host.Began &&
			slices.ContainsFunc(a.e.Sites(), func(q *scene.Site) bool { return host.HasJoined(q.Cell.Hop) }) && host.SawFirstRoute(scene.Path{V: a.v, Dest: d})
	})
}
