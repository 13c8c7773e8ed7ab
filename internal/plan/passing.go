package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A site is one of the hops that an event's paths have left, and need not be the one that has failed.
// A later change can take them past it again while the failure lasts, and a check cannot tell that from a return.

// onlyPasses reports whether a route still avoids a hop that the event took the path off, and either keeps a part of the
// detour, or that hop has not answered since.
func (e *dossier) onlyPasses(was, r route.Route) bool {
	return !r.Stop.Broken() && slices.ContainsFunc(route.Diff(was, r), func(z route.Zone) bool {
		detoured := slices.ContainsFunc(z.Joined(), func(h route.Addr) bool { return 2*e.joined[h] > e.lessons && !was.Crosses(h) })
		return slices.ContainsFunc(z.Left(), func(h route.Addr) bool {
			return 2*e.left[h] > e.lessons && !r.Crosses(h) && (detoured || e.mayBeDown(h))
		})
	})
}

// mayBeDown reports whether a hop has been silent since the event rerouted its paths, and should answer once they are back.
func (e *dossier) mayBeDown(hop route.Addr) bool {
	heard := e.p.heard(hop)
	answered := heard != 0 || slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return slices.Contains(q.Rivals, hop) })
	return answered && heard <= e.Began && !e.onlyCuts() && len(e.hostsAt(hop)) == 0
}

func (a *account) onlyPasses(d routeset.Dest, r route.Route) bool {
	return a.e.ledger() != nil && a.e.onlyPasses(a.oldRoute(d), r)
}

// oldRoute returns a path's route from before the round, or none if that has no ledger yet.
func (a *account) oldRoute(d routeset.Dest) (r route.Route) {
	if l := a.e.ledger(); l != nil {
		r = a.e.p.state.Before(l, a.v.VantagePoint, d)
	}
	return r
}

// detouredTo reports whether a route comes to a site's hop by one of the event's detours.
// Where paths only gained hops, or lost silent ones, the site is a hop that they have crossed all along.
func (a *account) detouredTo(d routeset.Dest, cell cause.Cell, r route.Route) bool {
	return slices.ContainsFunc(route.Moves(a.oldRoute(d), r), func(z route.Zone) bool {
		return z.Join == cell.Hop && slices.ContainsFunc(z.Joined(), func(h route.Addr) bool { return a.e.joined[h] > a.e.left[h] })
	})
}

// vouchLife is how long one trace speaks for the checks that find paths at a site again.
const vouchLife = 8 * time.Second

// foundAtSite takes in that a check found a moved path at the site's hop. That is a return if a recent trace has shown one.
func (t *part) foundAtSite(now route.Time, d routeset.Dest) {
	e := t.e
	back := func(now route.Time) {
		t.q.regained = now
		e.looked(now, true)
		if i, member := t.find(d); member {
			t.noteWitness(d, t.before(i).At(telling(t.q.Cell, t.before(i))))
		}
	}
	if now.Sub(e.panel.vouched) < vouchLife || e.Status == event.Forming || e.onlyCuts() {
		back(now)
		return
	}
	if now.Sub(e.panel.belied) >= vouchLife {
		e.stir(now)
	}
	t.traceForPanel(d, func(now route.Time, trace *route.Trace) {
		if r := trace.Route; t.onlyPasses(d, r) {
			e.panel.vouched, e.panel.belied = 0, now
			e.looked(now, false)
		} else if t.q.Cell.Holds(r) || !e.onDetour(r) {
			e.panel.vouched = now
			back(now)
		}
	})
}

// keeps reports whether a change leaves a path that was traced for a live event on a part of its detour.
func (e *dossier) keeps(c *change) bool {
	return !e.over && slices.ContainsFunc(c.v.detours[c.dest], func(was former) bool { return was.by == e && e.onlyPasses(was.from, c.new) })
}

// shifted reports whether a path has been traced to the hop before the site's at another TTL, so that the check asked the wrong one.
func (x *question) shifted() bool {
	if x.hop < 2 || !x.was.At(x.hop-1).Answers() {
		return false
	}
	stored, before := x.v.stored(x.dests[x.member]), x.was.At(x.hop-1)
	return stored.Crosses(before) && stored.At(x.hop-1) != before
}
