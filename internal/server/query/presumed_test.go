package query_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAPresumptionIsServedWithItsBoundAndIsNeverCurrent(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	w.undo(e)
	w.update(1, shard.EventUpdate{ID: e.ID, Round: 1, Left: via(west, 0).Hops[1:2], Close: event.Undone})
	w.do(1, shard.Entry{Decisions: &shard.Decisions{Presume: []shard.Presume{{Presumption: shard.Presumption{Event: e.ID, Round: 1, Checked: 375, MostAway: 10_000}}}}})
	w.heedAll()
	w.pass(time.Second)
	bound := func(store query.Store, i int) float64 {
		one := must(query.New(store).GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: string(vpName(1)), Destination: dest(i).String()}))
		listed := listAll(query.New(store), &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: string(vpName(1)), Prefix: dest(i).String()}})
		want(t, "the bound in a list", listed[0].GetPresumedBack().GetMostAway(), one.GetPresumedBack().GetMostAway())
		want(t, "current and presumed", one.GetCurrent() && one.GetPresumedBack() != nil, false)
		return one.GetPresumedBack().GetMostAway()
	}
	want(t, "an unprobed path", bound(w.still(), 4), 0.01)
	want(t, "a path that never moved", bound(w.still(), 1), 0)
	want(t, "out of touch", bound(outOfTouch{w.still()}, 4), 0)
}
