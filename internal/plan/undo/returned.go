package undo

import (
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// Returned finds the event, if any, that a change takes its path back from. If the path's stored route was the
// detour of an event that is over, the change is taken to start from the route before that. So is a return that
// brings another change with it, which is given the zones of that alone.
func (p *Judge) Returned(now route.Time, c *scene.Change) *scene.Footprint {
	if c.V.DropReturned(c.Dest, c.Old); p.failsDetour(c) {
		p.books.ResumeDetours(c.V, c.Dest)
	}
	stack := c.V.Formers(c.Dest)
	for i, was := range slices.Backward(stack) {
		if was.By.Homeless() {
			return nil
		}
		exact := len(c.V.Zones(now, was.From, c.New)) == 0
		// Once routers have converged, a route that breaks is news however much of the old way it has.
		broke := c.New.Stop.Broken() && was.By.Over() && now.Sub(was.By.Closed) > term.Converging
		// Where the event before is over too, the route in between was only that one's detour.
		passed := was.By.Over() && i > 0 && stack[i-1].By.Over()
		// So was the route at its sites, if the path was never traced there.
		passed = passed || was.By.Over() && !exact && was.By.Regained(was.From, c.New)
		// The end of a cut on the event's own detour leads through its sites too.
		kept := func(h route.Addr) bool { return was.By.HasJoined(h) && c.New.Crosses(h) && !was.From.Crosses(h) }
		detoured := c.Old.Stop.Broken() && !was.By.Over() && slices.ContainsFunc(c.Old.Hops, kept)
		healed := was.By.OnlyCuts() && c.Old.Stop.Broken() && c.New.Crosses(c.Old.Last()) && was.By.Regained(c.Old, withUnheard(c.New, was.From))
		regained := healed || was.By.Regained(c.Old, c.New) || !was.By.Over() && was.By.OnDetour(c.Old) && was.By.BarredOnly(c.New)
		back := !passed && (exact || !broke && !detoured && regained && (was.By.Over() || !was.By.OnlyPasses(was.From, c.New)))
		if back && p.relapses(c, was.By) {
			continue
		}
		// Where it has gone back further still, the later event's end is only part of that.
		if back && !exact && slices.ContainsFunc(stack[:i], func(o scene.Former) bool { return len(c.V.Zones(now, o.From, c.New)) == 0 }) {
			stack = c.V.Forget(c.Dest, i)
			was.By.Stir(now)
			continue
		}
		if back && exact {
			for j := i + 1; j < len(stack); j++ {
				c.V.Correct(c.Dest, j, c.New) // it has left the later events' detours too, and will not go back to where they found it
			}
		}
		if back || was.By.Over() {
			stack = c.V.Forget(c.Dest, i)
			if back {
				if c.Zones = p.alongside(now, c, was.By, was.From); len(c.Zones) > 0 {
					c.Old = was.From
				}
				was.By.Stir(now)
				return was.By
			}
			c.Old, c.Plain = was.From, len(stack) == 0 && !was.By.MayConverge(now)
			if i == 0 || !stack[i-1].By.Over() {
				break
			}
		}
	}
	for _, e := range slices.Concat(p.scene.Ended(), p.scene.Live()) {
		if e.MayHaveLent(c) {
			e.Stir(now)
			return e
		}
	}
	if c.Imported {
		return nil
	}
	marks := sync.OnceValue(func() []cause.Mark { return c.MarksIn(route.Diff(c.Old, c.New)) })
	for _, e := range slices.Concat(p.scene.Ended(), p.scene.Live()) {
		ending := now.Sub(e.Stirred()) < term.Converging
		if e.Homeless() || e.Over() && (e.Opened == 0 || p.scene.Find(e.ID) != nil) {
			continue // it was never shown to have moved anything, or has come again
		}
		if c.Old.Stop == route.Reached && e.Over() && e.OnlyCuts() {
			continue // a path that gets through is back from an outage already
		}
		back := e.Wide() && e.Regained(c.Old, c.New) && (e.Over() && ending || e.OffDetour(c) || p.restores(e, c)) ||
			(ending && e.Over() || !e.Wide() && e.HasMoved(c.Dest)) && c.SpellZone(route.Zone{}).Reverses(e.Keys(), marks(), p.Atlas.Class(c.Dest).Origin)
		if back && !c.Steady().Predates(e.FirstSeen) && !p.relapses(c, e) && !p.owedBefore(c, e) && !p.keeps(e, c) {
			e.Stir(now)
			return e
		}
	}
	return nil
}

// withUnheard gives a trace the hop of an earlier route that it has gone on from, where that router had no reply left for it.
func withUnheard(r, earlier route.Route) route.Route {
	for ttl := 2; ttl <= len(r.Hops); ttl++ {
		if at := slices.Index(earlier.Hops, r.At(ttl)); !r.At(ttl-1).Answers() && r.At(ttl).Answers() && at > 0 {
			r = r.Clone()
			r.Hops[ttl-2] = earlier.Hops[at-1]
		}
	}
	return r
}

// alongside returns the zones in which a returning path has left hops that it had both before its event and on the detour.
// The undo cannot explain those, nor one in which it avoids a link that is still down.
func (p *Judge) alongside(now route.Time, c *scene.Change, by *scene.Footprint, from route.Route) []route.Zone {
	zones := c.V.Zones(now, from, c.New)
	if by.Cuts() && c.Old.Stop.Broken() {
		return zones // it had no detour, and the end of a cut explains no other way
	}
	return slices.DeleteFunc(zones, func(z route.Zone) bool {
		if c.New.Stop.Broken() && !z.Join.Answers() || p.scene.StillFailed(now, z, by) {
			return false
		}
		// While other ASes agree on the undo, a path may leave such hops on a third way round the event's own.
		onDetour := slices.ContainsFunc(z.Left(), c.Old.Crosses)
		return slices.ContainsFunc(z.Left(), func(h route.Addr) bool { return !c.Old.Crosses(h) }) && (!onDetour || by.MayConverge(now)) ||
			slices.ContainsFunc(z.Left(), c.New.Crosses) && slices.ContainsFunc(z.Joined(), c.Old.Crosses)
	})
}

// relapses reports whether a change that looks like a return from an event is the failure, once more, of the link whose detour it had hit.
func (p *Judge) relapses(c *scene.Change, from *scene.Footprint) bool {
	return slices.ContainsFunc(slices.Concat(p.scene.Ended(), p.scene.Live()), func(o *scene.Footprint) bool {
		return cause.During(o.Event, from.Event) && slices.ContainsFunc(o.Sites(), func(q *scene.Site) bool {
			return q.Cell.FailsAgain(c.Old, c.New, from.Event, from.HasJoined)
		})
	})
}

// restores reports whether a change takes a path back to its route from before the event, by the ledger.
// A new leader has not seen the traces that showed the detour.
func (p *Judge) restores(e *scene.Footprint, c *scene.Change) bool {
	l := e.Ledger()
	return !e.Over() && e.Began < p.Start && l != nil && p.books.ReportOf(e).Account(c.V).Reports(c.Dest) &&
		len(route.Diff(p.State.Before(l, c.V.VantagePoint, c.Dest), c.New)) == 0
}

// owedBefore reports whether a change is the move that an event before another has reported, and never traced.
// It leads onto the later one's sites if those are mended, but is no return.
func (p *Judge) owedBefore(c *scene.Change, later *scene.Footprint) bool {
	return slices.ContainsFunc(p.books.AccountsAt(c.V), func(a *report.Account) bool {
		return a.Report().Began < later.Began && a.Reports(c.Dest) && !a.IsTraced(c.Dest) &&
			slices.ContainsFunc(a.Report().Sites(), func(q *scene.Site) bool {
				return q.Empty() && q.Cell.FailsAgain(c.Old, c.New, later.Event, later.HasJoined)
			})
	})
}

// failsDetour reports whether a change takes a path off an undone detour at a site that has since found it to be there again.
func (p *Judge) failsDetour(c *scene.Change) bool {
	from, undone := c.V.Undone(c.Dest)
	return undone && len(route.Diff(from, c.New)) > 0 && slices.ContainsFunc(p.books.AccountsAt(c.V), func(a *report.Account) bool {
		return slices.ContainsFunc(p.sites.HoldingFor(a).Parts(), func(t *site.Part) bool {
			return t.Includes(c.Dest) && !from.Crosses(t.Site.Cell.Hop) && t.Inquiry().Concerns(c) && a.Report().OnDetour(c.New)
		})
	})
}

// keeps reports whether a change leaves a path that was traced for a live event on a part of its detour.
func (p *Judge) keeps(e *scene.Footprint, c *scene.Change) bool {
	return !e.Over() && slices.ContainsFunc(c.V.Formers(c.Dest), func(was scene.Former) bool { return was.By == e && e.OnlyPasses(was.From, c.New) })
}

// CutAgainBy returns the open outage, if any, that a path had been routed round and has now gone back into. Its detour has not failed.
func (p *Judge) CutAgainBy(c *scene.Change) *scene.Footprint {
	for _, was := range c.V.Formers(c.Dest) {
		e := was.By
		if e.Over() || !e.Cuts() || c.Old.Stop.Broken() || !c.New.Stop.Broken() {
			continue
		}
		offItsWay := slices.ContainsFunc(c.New.Hops, func(h route.Addr) bool { return h.Answers() && !was.From.Crosses(h) })
		cameBack := slices.ContainsFunc(c.New.Hops, func(h route.Addr) bool { return h.Answers() && !c.Old.Crosses(h) })
		if cameBack && !offItsWay && p.sites.SetOf(e).HoldingAt(c.V).CutAsBefore(c.Dest, c.New) {
			return e
		}
	}
	return nil
}

// Echo counts a path's return from one event against each younger one that would have taken it for its own.
func (p *Judge) Echo(c *scene.Change, from *scene.Footprint) {
	// A trace that was under way as its path went back into a hole puts the hole at the end of the detour.
	concerns := func(q *site.Inquiry) bool {
		return q.Concerns(c) || q.Cell.Past && c.New.Stop.Broken() && c.Old.Crosses(q.Cell.Hop) && !c.New.Crosses(q.Cell.Hop)
	}
	for _, e := range p.scene.Live() {
		// The end of one path's cut is no reason why others are cut off.
		if c.Old.Stop.Broken() && e.Example.New.Stop.Broken() {
			continue
		}
		// The paths of a far smaller event cannot be most of this one's.
		if e.Size() < 4*from.Size() && e.Began > from.Began && c.Key.At.Sub(e.Began) < term.Converging && slices.ContainsFunc(p.sites.SetOf(e).Inquiries(), concerns) {
			e.CountEcho(from)
		}
	}
}

// MissedByUndone reports whether a change takes back a move that was made during an event which has since been undone,
// to one of its origins or off one of its hops. No event finds all its paths, and those that it missed return with the rest.
func (p *Judge) MissedByUndone(c *scene.Change) bool {
	if c.New.Stop.Broken() || len(p.scene.Ended()) == 0 {
		return false
	}
	left := c.V.LeftHome(c.Stored)
	return slices.ContainsFunc(p.scene.Ended(), func(e *scene.Footprint) bool {
		return e.Opened != 0 && !e.Background && e.Began.Add(-term.EarlySign) <= left && left <= e.Closed &&
			(e.MovedOrigin(c.Dest) || slices.ContainsFunc(c.New.Hops, func(h route.Addr) bool { return e.TimesLeft(h) > 0 }))
	})
}
