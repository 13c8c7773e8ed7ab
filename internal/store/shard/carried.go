package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A trace carries hops over from the route that its order named. The order may have waited while another trace changed
// that route, and the hops are then no evidence of anything.

// carriesStaleHops reports whether a trace took hops from another route than the one that the path had when it was made.
func (v *VantagePoint) carriesStaleHops(d routeset.Dest, t storedTrace) bool {
	if !route.Carries(t.Details) {
		return false
	}
	if t.At > t.held.At {
		return !carriedFrom(t.held.Route, t.Trace)
	}
	// Of an earlier time only the course is known, and late traces are not in it. So only a change just before counts.
	c := v.course(d)
	then := c[c.inForce(t.At-1)]
	return t.At.Sub(then.began) < probe.OrderLife+traceSpan && !carriedFrom(then.route, t.Trace)
}

// carriedFrom reports whether r has all the hops that a trace carried, and the trace measured wherever it departs from r.
func carriedFrom(r route.Route, t route.Trace) bool {
	for i, detail := range t.Details {
		if detail.Carried && !r.Crosses(t.Route.Hops[i]) {
			return false
		}
	}
	for _, z := range route.Diff(r, t.Route) {
		from, to := z.NewAt, z.NewAt+len(z.New)
		// With no new hop, only the branch and the join show a change. A dark end is shown by the silence after it.
		if len(z.Joined()) == 0 && (t.Route.Stop != route.Dark || from < len(t.Route.Hops)) {
			from, to = max(from-1, 0), min(to+1, len(t.Details))
		}
		if route.Carries(t.Details[from:to]) {
			return false
		}
	}
	return true
}

// measuredPart returns a trace with silence in place of the hops that it carried. That is no whole route, so it is Mixed.
func measuredPart(t route.Trace) route.Trace {
	part := route.Trace{Route: t.Route.Clone(), At: t.At, Details: slices.Clone(t.Details), Mixed: true}
	for i, detail := range t.Details {
		if detail.Carried {
			part.Route.Hops[i], part.Details[i] = route.Silent, route.Detail{}
		}
	}
	if part = *trimmed(&part); len(part.Route.Hops) < len(t.Route.Hops) {
		part.Route.Stop, part.Route.Code = route.Gap, 0
	}
	return part
}
