package scene

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// A route that was first seen during a fault may be its detour, so the path's home is unknown. So may an import of any age,
// which may be of an earlier failure.

// SawFirstRoute reports whether a path's first route was measured during the round.
func (e *Footprint) SawFirstRoute(o Path) bool {
	steps, _ := e.p.State.History(o.V.VantagePoint, o.Dest) // rows that cannot be read stop the server
	return len(steps) > 0 && e.Began.Add(-slack(steps[0].Trace.Route)) <= steps[0].Trace.At && (!e.over || steps[0].Trace.At <= e.Closed)
}

// slack is how long before a round's first sign a route may have been its doing. One that gets through is likelier the usual one.
func slack(r route.Route) time.Duration {
	if r.Stop.Broken() {
		return term.EarlySign
	}
	return 0
}

// MayHaveLent reports whether a change takes its path off a route that may never have been more than the round's detour.
func (e *Footprint) MayHaveLent(c *Change) bool {
	if e.Opened == 0 || e.homeless || c.New.Stop.Broken() || !c.Imported && c.V.Discovered < e.Began.Add(-term.EarlySign) {
		return false
	}
	// Each address family has its own detour.
	deserted := e.over && e.wide && c.leaves(func(h route.Addr) bool {
		return 8*e.joined[h] > e.lessons && e.p.evidence.Heard(h) <= e.Closed.Add(term.Converging/4)
	})
	returns := (deserted || c.Old.Stop.Broken() || e.OffDetour(c)) && e.Regained(c.Old, c.New) // which goes through all its sites
	if returns && c.Imported && (deserted || !e.over) && (c.V.ArrivedSince(c.Dest, e.Began) || c.leaves(e.broughtIntoUse)) {
		return true
	}
	return (returns || deserted) && (e.over || c.Plain) && e.SawFirstRoute(c.Path)
}

// broughtIntoUse reports whether a hop of the detours first answered when the round had emptied a link.
// That link's own replies show that somebody was listening. A later leader knows only of each site's first detour.
func (e *Footprint) broughtIntoUse(hop route.Addr) bool {
	return e.joined[hop] > e.left[hop] && slices.ContainsFunc(e.sites, func(q *Site) bool {
		return q.Held != 0 && q.Empty() && (slices.Contains(q.Spare, hop) || q.Held > e.p.Start && !e.p.evidence.HeardBefore(hop, q.Held))
	})
}

// leaves reports whether a change takes its path off any of some hops.
func (c *Change) leaves(picked func(route.Addr) bool) bool {
	return slices.ContainsFunc(c.Old.Hops, func(h route.Addr) bool { return !c.New.Crosses(h) && picked(h) })
}
