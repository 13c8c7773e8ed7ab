package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A trace asks its hops one after another. If routers switch meanwhile, it joins two routes into one that no packet took,
// and nothing in it need show that. Nor does a shard know when they switch: an event's start and its undo are both noticed later.
// So one trace never makes a new route current. What it measured stays in question until it is heard again.

// firstSight stands for a round in the suspicion on a route that only one trace has found.
var firstSight = roundID{number: -1}

// doubtFirstSight questions the route that a trace has just changed a path to, unless that is one that it surely had before.
// That does not vouch for a broken route, which comes for a moment each time that the same routers converge.
// whole questions the hops that the trace only carried too: a second change may lie among them.
func (v *VantagePoint) doubtFirstSight(d routeset.Dest, c course, whole bool) {
	last := &c[len(c)-1]
	known := slices.ContainsFunc(c[:len(c)-1], func(g leg) bool { return g.at > g.began && len(route.Diff(g.route, last.route)) == 0 })
	if !last.route.Stop.Broken() && (known || v.tracedTwice(d, last.route, last.began)) {
		v.liftReport(d, firstSight)
		return
	}
	s := suspicion{since: last.began, report: firstSight}.on(last.route)
	if !whole {
		s.ttls &^= last.carried
	}
	v.suspect(d, last.route, s)
}

// doubtFirstEnd questions the end of a path's first route if that loops or is refused, as routes do while routers converge.
// A router that began to refuse under the trace answers for every TTL beyond it, so only the hop before shows that it is so far away.
func (a *applier) doubtFirstEnd(vp *VantagePoint, d routeset.Dest, r route.Route, traced route.Time) {
	if r.Stop != route.Loop && r.Stop != route.Unreachable {
		return
	}
	s := suspicion{ttls: ttlSet(len(r.Hops)), since: traced, report: firstSight}
	if before := route.Trim(r.Hops[:max(len(r.Hops)-1, 0)]); len(before) > 0 && r.Stop == route.Unreachable && a.Follows(roster.ThirdVersion) {
		s.ttls.Add(len(before))
	}
	vp.suspect(d, r, s)
}

// doubtEchoes questions the silences that a trace has filled with a hop which the route has elsewhere too.
// That is no change, but it is what a trace finds if the route grows or shrinks under it.
func (v *VantagePoint) doubtEchoes(d routeset.Dest, old, r route.Route, traced route.Time) {
	s := suspicion{since: traced, report: firstSight}
	for i, hop := range r.Hops {
		if hop.Answers() && !old.At(i+1).Answers() && (slices.Contains(r.Hops[:i], hop) || slices.Contains(r.Hops[i+1:], hop)) {
			s.ttls.Add(i + 1)
		}
	}
	v.suspect(d, r, s)
}

// heedLateSight takes in a trace that is older than r, the stored route. It may have been the first to find that.
func (v *VantagePoint) heedLateSight(d routeset.Dest, r route.Route) {
	if measured, _ := v.Routes.Times(d); v.suspicions.single.has(d) && !r.Stop.Broken() && v.tracedTwice(d, r, measured) {
		v.liftReport(d, firstSight)
	}
}

// tracedTwice reports whether a remembered trace heard every hop of r, other than the one that ended at a time.
func (v *VantagePoint) tracedTwice(d routeset.Dest, r route.Route, at route.Time) bool {
	all, heard := suspicion{}.on(r).ttls, map[route.Time]probe.TTLSet{}
	for p := range v.replies.of(d) {
		if p.traced && p.at != at {
			if heard[p.at] |= p.confirms(r); all&^heard[p.at] == 0 {
				return true
			}
		}
	}
	return false
}
