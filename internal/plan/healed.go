package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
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

// bypassedBy reports whether a change takes a path round the event's cut, and through its sites as before.
func (e *dossier) bypassedBy(c *change) bool {
	return !c.new.Stop.Broken() && e.onlyCuts() &&
		slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Cell.Holds(c.old) }) &&
		!slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Cell.Left(c.old, c.new) })
}

// mayHaveHealed reports whether a look that missed the site's hop got through a cut, by a way that may lead to it.
func (x *question) mayHaveHealed(r *probe.Result) bool {
	if !r.Hop.Answers() || r.Manner == probe.Refused || !x.e.onlyCuts() {
		return false
	}
	stored := x.v.stored(x.dests[x.member])
	return stored.Stop.Broken() || x.passes(x.member, stored)
}

// passes reports whether a route takes a member through the site as before, at whatever TTL.
func (t *part) passes(i int32, r route.Route) bool {
	cell := t.q.Cell
	return cell.Holds(r) && (!cell.Past || !cell.Left(t.before(i, nil), r))
}

// lookHealed has a path traced for the panel. It is back if it gets through, and has left none of its sites.
func (a *account) lookHealed(d routeset.Dest) {
	a.lookByTrace(d, func(now route.Time, r route.Route) {
		back := !r.Stop.Broken() && !slices.ContainsFunc(a.parts, func(t *part) bool {
			i, member := t.find(d)
			return member && !t.passes(i, r)
		})
		if back || r.Stop.Broken() || !a.keptAway(now, d) {
			a.e.looked(now, back)
		}
	})
}
