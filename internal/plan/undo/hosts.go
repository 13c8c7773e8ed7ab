package undo

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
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
func (a *looker) hosts(d routeset.Dest) (hosts []*scene.Footprint) {
	for _, id := range a.v.Reporting(d) {
		if o := a.e.p.scene.Find(id); o != nil && o.Opened != 0 && !o.Homeless() && a.e.Began.Sub(o.Began) > term.Converging/2 && o.Ledger() != nil {
			hosts = append(hosts, o)
		}
	}
	return hosts
}

// routesBefore returns a path's routes from before its hosts, and from before those that have been undone since the event began.
func (a *looker) routesBefore(d routeset.Dest) []route.Route {
	state := a.e.p.State
	homes := state.Homes(a.e.Ledger(), a.v.VantagePoint, d)
	for _, o := range a.hosts(d) {
		homes = append(homes, state.Before(o.Ledger(), a.v.VantagePoint, d))
	}
	return slices.DeleteFunc(homes, func(r route.Route) bool { return len(r.Hops) == 0 })
}

// hostSample is the number of paths that a poll draws.
const hostSample = 20

// PollHosts finds out whose paths an event has, while it forms and while it ends.
func (e *Panel) PollHosts(now route.Time) {
	h := &e.hosting
	if e.Reported() == 0 || now.Sub(h.polled) < time.Second || !e.p.State.Follows(roster.SecondVersion) {
		return
	}
	was := h.Hosting
	if e.Status == event.Forming {
		h.polled = now
		e.findHosts()
	} else if e.Stirring(now) {
		h.polled, h.Ending = now, e.endsWithHost(now) || 2*e.bypasses > e.returns
	}
	if h.Hosting != was {
		e.Retell()
	}
}

// endsWithHost reports whether most of the paths would be going home now, whatever had become of the event's own fault.
func (e *Panel) endsWithHost(now route.Time) bool {
	ending := slices.DeleteFunc(slices.Concat(e.p.scene.Ended(), e.p.scene.Live()), func(o *scene.Footprint) bool {
		return o.Opened == 0 || o.ID == e.ID || o.Began >= e.Began || o.Over() && (o.Closed < e.Began || now.Sub(o.Closed) > term.Converging) || !o.Over() && now.Sub(o.Stirred()) > term.VouchLife
	})
	hosted := 0
	for i := 0; i < hostSample && len(ending) > 0; i++ {
		a, d := e.somePath()
		if slices.ContainsFunc(ending, func(o *scene.Footprint) bool { return o.Ledger().Account(a.v.VantagePoint).State(d).Reported() }) {
			hosted++
		}
	}
	return 3*hosted >= 2*hostSample || e.isDeserted
}

// sawRepair reports whether a fair share of the returning paths came back through the event's own fault.
func (e *Panel) sawRepair() bool { return 4*e.witnesses > e.returns }

// notePassage counts a trace that gets through, by whether it does so at the first hop that the event had cost its path.
func (a *looker) notePassage(d routeset.Dest, t *route.Trace) {
	e, was := a.e, a.OldRoute(d)
	lost := e.FirstLost(was)
	if t.Route.Stop.Broken() || !a.cost(d, lost) {
		return
	}
	replaces := func(z route.Zone) bool { return slices.Contains(z.Old, lost) && len(z.Joined()) > 0 }
	switch at := slices.Index(t.Route.Hops, lost); {
	case at < 0 && e.OnlyCuts() && slices.ContainsFunc(route.Moves(was, t.Route), replaces):
		e.bypasses++
	case at >= 0 && (at >= len(t.Details) || !t.Details[at].Carried) && a.Holds(d, t.Route):
		e.witnesses++
	}
}

// noteWitness counts a check that found a path at a hop again. A way round a cut may lead to the hops beyond it too,
// so those count only once paths have been seen to get through.
func (a *looker) noteWitness(d routeset.Dest, hop route.Addr) {
	if panel := a.e; a.cost(d, hop) && (!a.e.Cuts() || panel.witnesses > panel.bypasses || hop == a.e.FirstLost(a.OldRoute(d))) {
		panel.witnesses++
	}
}

// cost reports whether the event took a path off a hop, and no other had as it began. A return there is then its own repair.
func (a *looker) cost(d routeset.Dest, hop route.Addr) bool {
	e := a.e
	had := func(o *scene.Footprint) bool {
		return o.Opened != 0 && o.Began < e.Began && (!o.Over() || o.Closed > e.Began) && o.TimesLeft(hop) > o.TimesJoined(hop) &&
			o.Ledger().Account(a.v.VantagePoint).State(d).Reported() && o.AtSite(a.OldRoute(d))
	}
	return e.TimesLeft(hop) > 0 && !slices.ContainsFunc(e.p.scene.Ended(), had) && !slices.ContainsFunc(e.p.scene.Live(), had)
}

func (e *Panel) findHosts() {
	var largest *scene.Footprint
	h, hosted, slow := &e.hosting, 0, 0
	for range hostSample {
		a, d := e.somePath()
		homes, hosts := a.routesBefore(d), a.hosts(d)
		if len(homes) > 0 {
			hosted++
		}
		if slices.ContainsFunc(hosts, (*scene.Footprint).EndsSlowly) && slices.ContainsFunc(homes, func(r route.Route) bool { return !a.Holds(d, r) }) {
			slow++
		}
		for _, o := range hosts {
			if largest == nil || o.Size() > largest.Size() {
				largest = o
			}
		}
	}
	if h.Hosted, h.Slow = 10*hosted >= 8*hostSample, 2*slow > hostSample; largest != nil {
		h.Host = largest.ID
		e.NoteHost()
	}
}

// visit traces a path of a forming event to see whether it has gone home from its host, if it is time for that.
func (a *looker) visit(now route.Time, d routeset.Dest) bool {
	const oneIn = 3 // of the looks
	e := a.e
	if e.Status != event.Forming || !e.hosting.Hosted || e.p.rng.IntN(oneIn) > 0 {
		return false
	}
	homes, hosts := a.routesBefore(d), a.hosts(d)
	if len(homes) == 0 || !a.v.MayProbe(d) || !a.affords(now) {
		return false
	}
	a.lookByTrace(d, func(now route.Time, r route.Route) {
		spared := slices.ContainsFunc(hosts, func(o *scene.Footprint) bool { return o.Spared(r) })
		// Something else may have changed its home since. But if that crosses a site, only the site's own hop shows that all is well.
		if slices.ContainsFunc(homes, func(home route.Route) bool {
			return len(a.v.Zones(now, home, r)) == 0 || spared && !a.Holds(d, home)
		}) {
			e.hosting.Home++
		} else if e.hosting.Abroad++; !a.Holds(d, r) {
			e.looked(now, false)
		}
		e.Retell()
	})
	return true
}
