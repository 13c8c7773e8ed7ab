package undo

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/term"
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

// PollHosts finds out whose paths an event has, while it forms.
func (e *Panel) PollHosts(now route.Time) {
	h := &e.hosting
	if e.Status != event.Forming || e.Reported() == 0 || now.Sub(h.polled) < time.Second {
		return
	}
	was := h.Hosting
	h.polled = now
	if e.findHosts(); h.Hosting != was {
		e.Retell()
	}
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
		if slices.ContainsFunc(hosts, (*scene.Footprint).EndsSlowly) && slices.ContainsFunc(homes, func(r route.Route) bool { return !a.failsAtHome(d, r, hosts) }) {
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

// failsAtHome reports whether a path's home crosses a site of it that has failed, which no repair would explain.
// A hop that its hosts took it off does not count. If it was never traced onto their detour, it seems to leave that for any third way.
func (a *looker) failsAtHome(d routeset.Dest, home route.Route, hosts []*scene.Footprint) bool {
	return slices.ContainsFunc(a.Parts(), func(t *site.Part) bool {
		cell := t.Site.Cell
		failed := a.e.Cuts() || cell.Wide() && t.Site.Empty()
		return failed && t.Includes(d) && cell.Holds(home) && !slices.ContainsFunc(hosts, func(o *scene.Footprint) bool { return o.TakesOff(cell.Hop) })
	})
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
	a.lookByTrace(now, d, func(now route.Time, r route.Route) {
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
