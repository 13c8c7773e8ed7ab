package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A route that ends in a gap has no hop to lose beyond it. All that can show an outage there is a refusal or a loop
// where there was silence. journal/bugs/silent-customer-refused.md has the reasons.

// brokeBeyondGap returns the zone of such a break, unless it may have been there unheard all along.
func (s *State) brokeBeyondGap(vp *VantagePoint, held *sample, r route.Route) []route.Zone {
	if !route.BreaksBeyondGap(held.Route, r) || !s.Follows(roster.SecondVersion) || held.source != routeset.Probed || vp.usuallyEnds(r) {
		return nil
	}
	return route.Moves(held.Route, r)
}

// usuallyEnds reports whether other routes end as r does, and never went further. A firewall that rations its refusals
// leaves most first traces with a gap, and fills those in over time.
func (v *VantagePoint) usuallyEnds(r route.Route) bool {
	const mostRead = 4096 // a hop with more paths is no network's firewall
	const mostCourses = 64
	if v.Routes.Count(r.Last()) > mostRead {
		return false
	}
	var buf [route.MaxHops + 1]route.Addr
	endsAlike := func(o route.Route) bool { return o.Stop == r.Stop && o.Code == r.Code && o.Last() == r.Last() }
	for d := range routeset.Dests(roaring.AndNot(v.Routes.Through(r.Last()), v.EverCut())) {
		if other, _ := v.Routes.Route(d, buf[:0]); endsAlike(other) {
			return true
		}
	}
	// One that has missed its refusal now and then counts as cut off too.
	room := mostCourses
	for _, c := range v.leaving(r.Last(), nil) {
		if endsAlike(c[0].route) && !slices.ContainsFunc(c, func(g leg) bool { return !g.route.Stop.Broken() || g.event != 0 }) {
			return true
		}
		if room--; room == 0 {
			break
		}
	}
	return false
}

// keepGap returns a trace without its refusal, if that has probably been beyond the path's gap all along, and would pass for an event's doing.
func (s *State) keepGap(vp *VantagePoint, d routeset.Dest, held *sample, t route.Trace) (route.Trace, bool) {
	if held.Route.Stop != route.Gap || t.Route.Stop != route.Unreachable || t.Mixed || t.At <= held.At || !s.Follows(roster.SecondVersion) {
		return t, false
	}
	n := slices.Index(t.Route.Hops, held.Route.Last()) + 1
	if n == 0 || n == len(t.Route.Hops) || len(held.Route.Hops) == 0 || alike(held.Route, t.Route) && !vp.inOpenEvent(d) || !vp.usuallyEnds(t.Route) {
		return t, false
	}
	t.Route, t.Details = route.Route{Hops: t.Route.Hops[:n], Stop: route.Gap}, t.Details[:min(n, len(t.Details))]
	return t, true
}

// GapBefore returns the route that a path had, and the hop that has refused or returned its packets since, if it is stored as broken beyond a gap.
func (v *VantagePoint) GapBefore(d routeset.Dest) (gap route.Route, by route.Addr, ok bool) {
	if !v.everCut.has(d) {
		return gap, by, false
	}
	c := v.course(d)
	stored, refused := c[len(c)-1].route, false
	for i := len(c) - 1; i > 0 && stored.Stop.Broken() && c[i].route.Stop != route.Reached; i-- {
		// Under a ration, neither the first trace nor the last need have drawn the refusal.
		refused = refused || c[i].route.Stop == route.Unreachable
		if gap = c[i-1].route; c[i].how != changed {
			continue
		}
		broken := c[i].route
		if broken.Stop == route.Dark { // a trace that met the repair may have kept the refusal's hop
			broken.Stop = route.Unreachable
		}
		if route.BreaksBeyondGap(gap, broken) {
			return gap, broken.Last(), alike(gap, stored)
		}
		if gap.Stop == route.Gap && refused && slices.Equal(gap.Hops, stored.Hops) {
			return gap, gap.Last(), true // the last hop itself has refused
		}
	}
	return gap, by, false
}

// same is alike for two routes of which the second came of a change.
func (l *EventLedger) same(old, next route.Route) bool {
	return alike(old, next) && (!route.BreaksBeyondGap(old, next) || !l.shard.Follows(roster.SecondVersion))
}
