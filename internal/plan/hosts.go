package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A repair moves an event's paths again, by loops, breaks and third ways, and at first that looks like a failure of their detour.
// What tells the two apart is where the paths end up. So those of a new event that an earlier one has moved, its host, are traced.

// hosting is what a shard knows of that, as of polled.
type hosting struct {
	pool.Hosting
	polled route.Time
}

// hosts returns the open events that had long had a path elsewhere when this one began.
func (a *account) hosts(d routeset.Dest) (hosts []*dossier) {
	for _, id := range a.v.Reporting(d) {
		if o := a.e.p.dossier(id); o != nil && o.Opened != 0 && a.e.Began.Sub(o.Began) > converging/2 && o.ledger() != nil {
			hosts = append(hosts, o)
		}
	}
	return hosts
}

// routesBefore returns a path's routes from before its hosts, and from before those that have been undone since the event began.
func (a *account) routesBefore(d routeset.Dest) []route.Route {
	state := a.e.p.state
	homes := state.Homes(a.e.ledger(), a.v.VantagePoint, d)
	for _, o := range a.hosts(d) {
		homes = append(homes, state.Before(o.ledger(), a.v.VantagePoint, d))
	}
	return slices.DeleteFunc(homes, func(r route.Route) bool { return len(r.Hops) == 0 })
}

// hostSample is the number of paths that a poll draws.
const hostSample = 20

// pollHosts finds out whose paths an event has, while it forms and while it ends.
func (e *dossier) pollHosts(now route.Time) {
	h := &e.hosting
	if e.reported == 0 || now.Sub(h.polled) < time.Second || !e.p.state.Follows(roster.SecondVersion) {
		return
	}
	was := h.Hosting
	if e.Status == event.Forming {
		h.polled = now
		e.findHosts()
	} else if e.stirring(now) {
		h.polled, h.Ending = now, e.endsWithHost(now) || 2*e.panel.bypasses > e.panel.returns
	}
	e.untold = e.untold || h.Hosting != was
}

// endsWithHost reports whether most of the paths would be going home now, whatever had become of the event's own fault.
func (e *dossier) endsWithHost(now route.Time) bool {
	ending := slices.DeleteFunc(slices.Concat(e.p.ended, e.p.dossiers), func(o *dossier) bool {
		return o.Opened == 0 || o.ID == e.ID || o.Began >= e.Began || o.over && (o.Closed < e.Began || now.Sub(o.Closed) > converging) || !o.over && now.Sub(o.panel.stirred) > vouchLife
	})
	hosted := 0
	for i := 0; i < hostSample && len(ending) > 0; i++ {
		a, d := e.somePath()
		if slices.ContainsFunc(ending, func(o *dossier) bool { return o.ledger().Account(a.v.VantagePoint).State(d).Reported() }) {
			hosted++
		}
	}
	return 3*hosted >= 2*hostSample || e.panel.deserted
}

// sawRepair reports whether a fair share of the returning paths came back through the event's own fault.
func (e *dossier) sawRepair() bool { return 4*e.panel.witnesses > e.panel.returns }

// firstLost returns the first hop of a route that the event has taken paths off, or Silent.
func (e *dossier) firstLost(was route.Route) route.Addr {
	for _, hop := range was.Hops {
		if e.left[hop] > e.joined[hop] {
			return hop
		}
	}
	return route.Silent
}

// notePassage counts a trace that gets through, by whether it does so at the first hop that the event had cost its path.
func (a *account) notePassage(d routeset.Dest, t *route.Trace) {
	e, was := a.e, a.oldRoute(d)
	lost := e.firstLost(was)
	if t.Route.Stop.Broken() || !a.cost(d, lost) {
		return
	}
	replaces := func(z route.Zone) bool { return slices.Contains(z.Old, lost) && len(z.Joined()) > 0 }
	switch at := slices.Index(t.Route.Hops, lost); {
	case at < 0 && e.onlyCuts() && slices.ContainsFunc(route.Moves(was, t.Route), replaces):
		e.panel.bypasses++
	case at >= 0 && (at >= len(t.Details) || !t.Details[at].Carried) && a.holds(d, t.Route):
		e.panel.witnesses++
	}
}

// noteWitness counts a check that found a path at a hop again. A way round a cut may lead to the hops beyond it too,
// so those count only once paths have been seen to get through.
func (a *account) noteWitness(d routeset.Dest, hop route.Addr) {
	if panel := &a.e.panel; a.cost(d, hop) && (!a.e.cuts() || panel.witnesses > panel.bypasses || hop == a.e.firstLost(a.oldRoute(d))) {
		panel.witnesses++
	}
}

// cost reports whether the event took a path off a hop, and no other had as it began. A return there is then its own repair.
func (a *account) cost(d routeset.Dest, hop route.Addr) bool {
	e := a.e
	had := func(o *dossier) bool {
		return o.Opened != 0 && o.Began < e.Began && (!o.over || o.Closed > e.Began) && o.left[hop] > o.joined[hop] &&
			o.ledger().Account(a.v.VantagePoint).State(d).Reported() && o.atSite(a.oldRoute(d))
	}
	return e.left[hop] > 0 && !slices.ContainsFunc(e.p.ended, had) && !slices.ContainsFunc(e.p.dossiers, had)
}

func (e *dossier) findHosts() {
	var largest *dossier
	h, hosted, slow := &e.hosting, 0, 0
	for range hostSample {
		a, d := e.somePath()
		homes, hosts := a.routesBefore(d), a.hosts(d)
		if len(homes) > 0 {
			hosted++
		}
		if slices.ContainsFunc(hosts, (*dossier).endsSlowly) && slices.ContainsFunc(homes, func(r route.Route) bool { return !a.holds(d, r) }) {
			slow++
		}
		for _, o := range hosts {
			if largest == nil || o.size() > largest.size() {
				largest = o
			}
		}
	}
	if h.Hosted, h.Slow = 10*hosted >= 8*hostSample, 2*slow > hostSample; largest != nil {
		h.Host = largest.ID
	}
}

// endsSlowly reports whether other ASes must agree on the event's undo. They need not if it only emptied a link or two, at once.
func (e *dossier) endsSlowly() bool {
	const linkEnds = 4 // both directions, in both families
	return e.betweenASes() && (len(e.inquiries) > linkEnds || !e.settledAtOnce() ||
		slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.First.Stayed > 0 }))
}

// visit traces a path of a forming event to see whether it has gone home from its host, if it is time for that.
func (a *account) visit(now route.Time, d routeset.Dest) bool {
	const oneIn = 3 // of the looks
	e := a.e
	if e.Status != event.Forming || !e.hosting.Hosted || e.p.rng.IntN(oneIn) > 0 {
		return false
	}
	homes, hosts := a.routesBefore(d), a.hosts(d)
	if len(homes) == 0 || !e.p.mayProbe(a.v, d) || !a.affords(now) {
		return false
	}
	a.lookByTrace(d, func(now route.Time, r route.Route) {
		spared := slices.ContainsFunc(hosts, func(o *dossier) bool { return o.spared(r) })
		// Something else may have changed its home since. But if that crosses a site, only the site's own hop shows that all is well.
		if slices.ContainsFunc(homes, func(home route.Route) bool {
			return len(e.p.zones(now, a.v, home, r)) == 0 || spared && !a.holds(d, home)
		}) {
			e.hosting.Home++
		} else if e.hosting.Abroad++; !a.holds(d, r) {
			e.looked(now, false)
		}
		e.untold = true
	})
	return true
}
