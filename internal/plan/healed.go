package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A path that is cut short has left every hop beyond the cut, so an event's site may lie far behind the fault.
// A detour round the fault brings the path back there, though at another TTL. The cut is then over, and the detour is news.

// onlyCuts reports whether the event cuts paths short, and has no detour of its own.
func (e *dossier) onlyCuts() bool {
	if !e.Dark {
		return 2*e.refused > e.lessons
	}
	for _, n := range e.joined {
		if 8*n > e.lessons {
			return false
		}
	}
	return true
}

// sameCut reports whether two routes differ only in that one lacks the other's refusal.
func sameCut(a, b route.Route) bool { return route.LacksRefusal(a, b) || route.LacksRefusal(b, a) }

// ruleSameCut gives such a change to the event that has cut the path off, if any has. It is no news either way.
func (p *Planner) ruleSameCut(c *change) {
	if stack := c.v.detours[c.dest]; len(stack) > 0 && !stack[len(stack)-1].by.over {
		p.fate(c, shard.InEvent, stack[len(stack)-1].by.ID)
	} else {
		p.fate(c, shard.NotSpreading, 0)
	}
}

// bypassedBy reports whether a change takes a path round the event's cut, and through its sites as before.
func (e *dossier) bypassedBy(c *change) bool {
	return !c.new.Stop.Broken() && e.onlyCuts() &&
		slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Cell.Holds(c.old) }) &&
		!slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Cell.Left(c.old, c.new) })
}

// mendedBy reports whether a change only ends a cut, on a route that the event has spared. It is known by the hop
// at which the path broke off, but has not left that.
func (e *dossier) mendedBy(c *change) bool {
	return c.old.Stop.Broken() && !e.Example.Old.Stop.Broken() && e.spared(c.new) &&
		!slices.ContainsFunc(route.Diff(c.old, c.new), func(z route.Zone) bool { return slices.ContainsFunc(z.Old, route.Addr.Answers) })
}

// mayHaveHealed reports whether a look that missed the site's hop got through a cut, by a way that may lead to it.
func (x *question) mayHaveHealed(r *probe.Result) bool {
	if !r.Hop.Answers() || r.Manner == probe.Refused || !x.e.onlyCuts() {
		return false
	}
	stored := x.v.stored(x.dests[x.member])
	return stored.Stop.Broken() || x.passes(x.member, stored)
}

// stillCut reports whether a look that drew no reply shows the path still away. Refusals are rationed, and a destination's replies are not.
func (x *question) stillCut(r *probe.Result) bool {
	return !r.Hop.Answers() && r.Unanswered >= 2 && x.was.Stop == route.Reached && !x.foreign(x.dests[x.member])
}

// mayBeBack reports whether a look that missed the site's hop leaves it open that the path passes there.
// The hop may have ceased to answer, or another event's undo may have brought it to another TTL.
func (x *question) mayBeBack(f *shard.Finding) bool {
	d := x.dests[x.member]
	stored := x.v.stored(d)
	if x.traced.Contains(uint32(d)) {
		return f.Verdict == shard.Mismatch || x.passes(x.member, stored) || x.e.barredOnly(stored)
	}
	return stored.At(x.hop) != x.q.Cell.Hop && x.q.Cell.Holds(stored)
}

// passes reports whether a route takes a member through the site as before, at whatever TTL, and whether or not the hop answers.
func (t *part) passes(i int32, r route.Route) bool {
	cell, g := t.q.Cell, t.group(i)
	was := t.before(i)
	left := cell.Left(was, r)
	if !cell.Holds(r) {
		return !left && (r.Stop == route.Reached || r.Stop == route.Gap && len(r.Hops) > int(g.ttl))
	}
	// A detour that only adds hops crosses the site's too. An old route that is known only by that hop cannot show them.
	detoured := slices.ContainsFunc(r.Hops, func(hop route.Addr) bool { return t.q.familiarity(hop) == typical })
	return !left || !cell.Past && (t.e.onlyCuts() || len(was.Hops) == int(g.ttl) && !detoured)
}

// cutAsBefore reports whether a route breaks off where the event has been seen to cut paths, and not where only a later one does.
func (a *account) cutAsBefore(d routeset.Dest, r route.Route) bool {
	return r.Stop.Broken() && slices.ContainsFunc(a.parts, func(t *part) bool {
		i, member := t.find(d)
		if !member {
			return false
		}
		was := t.before(i)
		lost := slices.IndexFunc(was.Hops, func(hop route.Addr) bool { return hop.Answers() && !r.Crosses(hop) })
		return lost >= 0 && (a.e.left[was.Hops[lost]] > 0 || lost+1 == telling(t.q.Cell, was))
	})
}

// cutAgainBy returns the open outage, if any, that a path had been routed round and has now gone back into. Its detour has not failed.
func (c *change) cutAgainBy() *dossier {
	for _, was := range c.v.detours[c.dest] {
		e := was.by
		if e.over || !e.cuts() || c.old.Stop.Broken() || !c.new.Stop.Broken() {
			continue
		}
		offItsWay := slices.ContainsFunc(c.new.Hops, func(h route.Addr) bool { return h.Answers() && !was.from.Crosses(h) })
		cameBack := slices.ContainsFunc(c.new.Hops, func(h route.Addr) bool { return h.Answers() && !c.old.Crosses(h) })
		if cameBack && !offItsWay && e.account(c.v).cutAsBefore(c.dest, c.new) {
			return e
		}
	}
	return nil
}

// lookHealed has a path traced for the panel. It is back if it gets through, and has left none of its sites.
func (a *account) lookHealed(d routeset.Dest) {
	a.lookByTrace(d, func(now route.Time, r route.Route) {
		back := a.e.barredOnly(r) || a.e.p.silentAgain(now, a.v, d, r) || !r.Stop.Broken() && !a.onlyPasses(d, r) && !slices.ContainsFunc(a.parts, func(t *part) bool {
			i, member := t.find(d)
			return member && !t.passes(i, r) && !t.forsaken(d)
		})
		if back || a.cutAsBefore(d, r) || !a.e.stirring(now) || !a.keptAway(d) {
			uncounted := r.Stop.Broken()
			for _, t := range a.parts {
				if i, member := t.find(d); member && (back || !t.passes(i, r)) {
					t.noteLook(now, d, back, uncounted && t.before(i).Stop == route.Reached)
					uncounted = false
				}
			}
			a.e.looked(now, back)
		}
	})
}
