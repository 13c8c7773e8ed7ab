package plan

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// When a detour fails, its paths belong to two events. Once the first is undone they go home, and never come back to
// the second's sites, whatever becomes of those.

// home returns an empty route for a path that has one, but was never seen there.
func (a *account) home(d routeset.Dest) (r route.Route, ok bool) {
	if r, ok = a.e.p.state.Home(a.e.ledger(), a.v.VantagePoint, d); ok {
		return r, true
	}
	if r, ok = a.homeElsewhere(d); ok {
		return r, true
	}
	return r, slices.ContainsFunc(a.e.p.ended, func(host *dossier) bool {
		return host.Opened != 0 && cause.During(host.Event, a.e.Event) && max(a.v.Discovered, a.v.imports.read) >= host.Began &&
			slices.ContainsFunc(a.e.inquiries, func(q *inquiry) bool { return host.hasJoined(q.Cell.Hop) }) && host.sawFirstRoute(path{a.v, d})
	})
}

// hostsAt returns the earlier events that had a hop on their detours as this one began, and have been undone.
func (e *dossier) hostsAt(hop route.Addr) (hosts []*dossier) {
	for _, host := range e.p.ended {
		if host.Opened != 0 && host.joined[hop] > host.left[hop] && cause.During(host.Event, e.Event) && e.p.dossier(host.ID) == nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// wasGuest reports whether only one of those had brought a path to a hop, so that it will not come back there.
func (e *dossier) wasGuest(o path, hop route.Addr) bool {
	return slices.ContainsFunc(e.hostsAt(hop), func(host *dossier) bool {
		return host.ledger().Account(o.v.VantagePoint).State(o.dest).Reported()
	})
}

// deserted reports whether nine in ten of the event's paths have a home to go to. Otherwise the rest decide when it is over.
func (e *dossier) deserted(now route.Time) bool {
	const sample = 64
	if now.Sub(e.panel.polled) >= 2*time.Second {
		staying := 0
		for range sample {
			a, d := e.somePath()
			// The way home may lead into the same cut.
			measured, _ := a.v.Routes.Times(d)
			if _, ok := a.home(d); !ok || now.Sub(measured) < mendedBy && a.v.stored(d).Stop.Broken() {
				staying++
			}
		}
		e.panel.polled, e.panel.deserted = now, 10*staying <= sample
	}
	return e.panel.deserted
}

// lookHome asks a path whether it has gone home. It reports whether the path has one, and whether it could be asked.
// That takes a trace, since the same cause may keep it off its home at a hop that is no site.
func (a *account) lookHome(now route.Time, d routeset.Dest) (has, asked bool) {
	e := a.e
	home, has := a.home(d)
	if !has || !e.deserted(now) || !e.p.mayProbe(a.v, d) || !a.affords(now) {
		return has, false
	}
	a.lookByTrace(d, func(now route.Time, r route.Route) {
		// The earlier event may have come again, and found its detour mended.
		atSite := !r.Stop.Broken() && slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Empty() && q.Cell.Holds(r) })
		if len(home.Hops) == 0 {
			e.looked(now, atSite || !r.Stop.Broken() && !e.onDetour(r))
			return
		}
		e.looked(now, atSite || a.backOn(now, home, r))
	})
	return true, true
}

// backOn reports whether a route is a home, but for the zones in which it goes round the sites of other open events.
func (a *account) backOn(now route.Time, home, r route.Route) bool {
	p := a.e.p
	return len(home.Hops) > 0 && !slices.ContainsFunc(p.zones(now, a.v, home, r), func(z route.Zone) bool {
		return r.Stop.Broken() || slices.ContainsFunc(z.Joined(), a.e.hasJoined) || !slices.ContainsFunc(append(z.Left(), z.Branch), func(hop route.Addr) bool {
			return slices.ContainsFunc(p.sitesAt[hop], func(q *inquiry) bool { return q.e != a.e && q.e.Opened != 0 && q.Cell.Has(z) })
		})
	})
}

// backAsBefore reports whether a path that was proved to have moved is on its old route again.
func (a *account) backAsBefore(now route.Time, d routeset.Dest, r route.Route) bool {
	if r.Stop.Broken() || !a.shown.Contains(uint32(d)) {
		return false
	}
	before := a.oldRoute(d)
	return len(before.Hops) > 0 && !a.e.onDetour(r) && len(a.e.p.zones(now, a.v, before, r)) == 0
}

// lookInDrought has a path traced, if no look has given a vote for long. Events that share their paths may each be waiting
// for the other's end to show where home is. A path is then back if it has any route from before them.
func (a *account) lookInDrought(now route.Time, d routeset.Dest) bool {
	const looks, long = 16, 8 * time.Second
	e, l := a.e, a.e.ledger()
	if e.panel.drought < looks || now.Sub(e.panel.dry) < long || e.panel.drought%2 == 0 || l == nil || !e.p.mayProbe(a.v, d) || !a.affords(now) {
		return false
	}
	homes := append(a.routesBefore(d), e.p.state.Before(l, a.v.VantagePoint, d))
	a.lookByTrace(d, func(now route.Time, r route.Route) {
		if r.Stop.Broken() || e.onDetour(r) {
			e.vote(now, false)
		} else if slices.ContainsFunc(homes, func(home route.Route) bool { return len(home.Hops) > 0 && len(e.p.zones(now, a.v, home, r)) == 0 }) {
			e.vote(now, true)
		}
	})
	return true
}

// relapses reports whether a change that looks like a return from an event is the failure, once more, of the link whose detour it had hit.
func (p *Planner) relapses(c *change, from *dossier) bool {
	return slices.ContainsFunc(slices.Concat(p.ended, p.dossiers), func(o *dossier) bool {
		return cause.During(o.Event, from.Event) && slices.ContainsFunc(o.inquiries, func(q *inquiry) bool {
			return q.Cell.FailsAgain(c.old, c.new, from.Event, from.hasJoined)
		})
	})
}

// dropReturned forgets the events that are over, and that a path went home from together with an earlier one.
func (v *vantage) dropReturned(d routeset.Dest, r route.Route) {
	stack := v.detours[d]
	for i, was := range slices.Backward(stack) {
		if was.by.over && len(route.Diff(was.from, r)) == 0 {
			stack = slices.Delete(stack, i, i+1)
		} else if !was.by.over && i > 0 && was.by.Began > stack[i-1].by.Began && was.by.atSite(was.from) {
			r = was.from // where a later event found it, unless it was never traced in between
		}
	}
	if v.detours[d] = stack; len(stack) == 0 {
		delete(v.detours, d)
	}
}

// restores reports whether a change takes a path back to its route from before the event, by the ledger.
// A new leader has not seen the traces that showed the detour.
func (e *dossier) restores(c *change) bool {
	l := e.ledger()
	return !e.over && e.Began < e.p.start && l != nil && e.account(c.v).reported.Contains(uint32(c.dest)) &&
		len(route.Diff(e.p.state.Before(l, c.v.VantagePoint, c.dest), c.new)) == 0
}

// owedBefore reports whether a change is the move that an event before another has reported, and never traced.
// It leads onto the later one's sites if those are mended, but is no return.
func (c *change) owedBefore(later *dossier) bool {
	return slices.ContainsFunc(c.v.accounts, func(a *account) bool {
		return a.e.Began < later.Began && a.reported.Contains(uint32(c.dest)) && !a.traced.Contains(uint32(c.dest)) &&
			slices.ContainsFunc(a.e.inquiries, func(q *inquiry) bool {
				return q.Empty() && q.Cell.FailsAgain(c.old, c.new, later.Event, later.hasJoined)
			})
	})
}

func (e *dossier) atSite(r route.Route) bool {
	return slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Cell.Holds(r) })
}

func (e *dossier) hasJoined(hop route.Addr) bool { return e.joined[hop] > 0 }

// leavesDetour reports whether a live event had put a change's path on its old route.
func (c *change) leavesDetour() bool {
	stack := c.v.detours[c.dest]
	if len(stack) == 0 {
		return false
	}
	top := stack[len(stack)-1]
	return !top.by.over && c.key.At.Sub(cmp.Or(top.left, top.by.p.start)) <= looseLife
}

// resumeDetours takes a path to have been where it is stored in the present rounds too, of the events that had left it there.
// It reports whether any of those has come again.
func (v *vantage) resumeDetours(d routeset.Dest) (resumed bool) {
	for i, was := range v.detours[d] {
		for _, a := range v.accounts {
			if was.by.over && a.e.ID == was.by.ID && a.reported.Contains(uint32(d)) && !a.traced.Contains(uint32(d)) {
				v.detours[d][i].by, v.detours[d][i].lingered, resumed = a.e, 0, true
				a.traced.Add(uint32(d))
				a.prove(d)
			}
		}
	}
	return resumed
}

// failsDetour reports whether a change takes a path off an undone detour at a site that has since found it to be there again.
func (c *change) failsDetour() bool {
	from, undone := c.v.undone(c.dest)
	return undone && len(route.Diff(from, c.new)) > 0 && slices.ContainsFunc(c.v.accounts, func(a *account) bool {
		return slices.ContainsFunc(a.parts, func(t *part) bool {
			_, member := t.find(c.dest)
			return member && !from.Crosses(t.q.Cell.Hop) && t.q.concerns(c) && t.e.onDetour(c.new)
		})
	})
}

func (e *dossier) onDetour(r route.Route) bool {
	return slices.ContainsFunc(r.Hops, func(h route.Addr) bool { return 2*e.joined[h] > e.lessons })
}

// foundOnDetour reports whether a change takes a path off the detour of an undone event, on which it was first found.
// Its usual route is not known, so the move is no news even if something else has moved it too.
func (e *dossier) foundOnDetour(c *change) bool {
	deserted := func(h route.Addr) bool {
		// Each address family has its own detour.
		return 8*e.joined[h] > e.lessons && !c.new.Crosses(h) && e.p.heard(h) <= e.Closed.Add(converging/4)
	}
	if !e.over || e.Opened == 0 || !e.wide || c.new.Stop.Broken() || !slices.ContainsFunc(c.old.Hops, deserted) {
		return false
	}
	return e.sawFirstRoute(c.path) || e.knowsNoHome(c) && e.regained(c.old, c.new)
}

// importedDetour returns the event, if any, that a change takes a path back from, whose first route was imported from its detour.
func (p *Planner) importedDetour(now route.Time, c *change) *dossier {
	for _, e := range slices.Concat(p.ended, p.dossiers) {
		if e.Opened != 0 && e.offDetour(c) && e.regained(c.old, c.new) && !c.new.Stop.Broken() && (!e.over && e.knowsNoHome(c) || e.sawFirstRoute(c.path)) {
			e.stir(now)
			return e
		}
	}
	return nil
}

// offDetour reports whether a change leaves a hop of the event's detour. A few odd paths may have joined one that most have left.
func (e *dossier) offDetour(c *change) bool {
	return slices.ContainsFunc(c.old.Hops, func(h route.Addr) bool { return e.joined[h] > e.left[h] && !c.new.Crosses(h) })
}

// knowsNoHome reports whether a path is known only by an import that came during the round. However old that is, it may be of an earlier failure.
func (e *dossier) knowsNoHome(c *change) bool {
	return c.imported && c.v.ArrivedSince(c.dest, e.Began)
}

// sawFirstRoute reports whether a path's first route was measured during the round.
func (e *dossier) sawFirstRoute(o path) bool {
	steps, _ := e.p.state.History(o.v.VantagePoint, o.dest) // rows that cannot be read stop the server
	return len(steps) > 0 && e.Began <= steps[0].Trace.At && (!e.over || steps[0].Trace.At <= e.Closed)
}
