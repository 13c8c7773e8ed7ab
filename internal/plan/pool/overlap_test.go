package pool

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
)

// A busy vantage point's first hops are in one call or another for as long as an event there lasts.
func TestABlackHoleDoesNotWaitForTheCallOfAReroute(t *testing.T) {
	way := func(stop route.Stop, hops ...byte) route.Route {
		r := route.Route{Stop: stop}
		for _, n := range hops {
			r.Hops = append(r.Hops, routetest.Numbered(n))
		}
		return r
	}
	change := func(next route.Route) *cause.Change {
		old := way(route.Reached, 1, 2, 3, 9)
		return &cause.Change{Sighting: event.Sighting{Dest: old.Last(), Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	}
	callOf := func(c *cause.Change) *rollCall {
		return &rollCall{Call: &Call{Change: *c, Cells: New(Config{ASOf: routetest.ASOf}, nil, 0, 0).cellsOf(c)}}
	}
	hole := change(way(route.Dark, 1, 2))
	if callOf(change(way(route.Reached, 1, 4, 5, 9))).overlaps(hole) || !callOf(hole).overlaps(hole) {
		t.Error("it must wait for a like call, and for no other")
	}
}
