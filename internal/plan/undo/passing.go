package undo

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A site is one of the hops that an event's paths have left, and need not be the one that has failed.
// A later change can take them past it again while the failure lasts, and a check cannot tell that from a return.

func (a *looker) onlyPasses(d routeset.Dest, r route.Route) bool {
	return a.e.Ledger() != nil && a.e.OnlyPasses(a.OldRoute(d), r)
}

// detouredTo reports whether a route comes to a site's hop by one of the event's detours.
// Where paths only gained hops, or lost silent ones, the site is a hop that they have crossed all along.
func (a *looker) detouredTo(d routeset.Dest, cell cause.Cell, r route.Route) bool {
	return slices.ContainsFunc(route.Moves(a.OldRoute(d), r), func(z route.Zone) bool {
		return z.Join == cell.Hop && slices.ContainsFunc(z.Joined(), func(h route.Addr) bool { return a.e.TimesJoined(h) > a.e.TimesLeft(h) })
	})
}

// foundAtSite takes in that a check found a moved path at the site's hop. That is a return if a recent trace has shown one.
func (a *looker) foundAtSite(now route.Time, t *site.Part, d routeset.Dest) {
	e := a.e
	back := func(now route.Time) {
		t.Site.SawBack(now)
		e.looked(now, true)
	}
	if now.Sub(e.vouched) < term.VouchLife || e.Status == event.Forming || e.OnlyCuts() {
		back(now)
		a.seekProof(now, d)
		return
	}
	if now.Sub(e.belied) >= term.VouchLife {
		e.Stir(now)
	}
	a.traceForAll(now, d, &e.vouching, func(now route.Time, trace *route.Trace) {
		if r := trace.Route; a.onlyPasses(d, r) {
			e.vouched, e.belied = 0, now
			e.looked(now, false)
		} else if t.Site.Cell.Holds(r) || !e.OnDetour(r) {
			e.vouched = now
			back(now)
		}
	})
}
