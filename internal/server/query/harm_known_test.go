//go:build knownissues

package query_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// retraced returns the routes of a path that was traced in an event, a way to trace it again, and a request for it.
func (w *world) retraced(s *query.Service, e *event.Event) (old, next route.Route, trace func(route.Route), req *api.ListPathsRequest) {
	req = &api.ListPathsRequest{EventId: uint64(e.ID), Details: true}
	all := listAll(s, req)
	p := all[slices.IndexFunc(all, func(p *api.Path) bool { return p.GetNewRoute() != nil && !p.GetNewRoute().GetPredicted() })]
	req.PageToken, req.Only = "", []*api.PathKey{{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()}}
	vp := 0
	for string(vpName(vp)) != p.GetVantagePoint() {
		vp++
	}
	return must(wire.ParseTrace(p.GetOldRoute())).Route, must(wire.ParseTrace(p.GetNewRoute())).Route, func(r route.Route) {
		w.pass(20 * time.Second)
		t := &route.Trace{Route: r, At: w.now, Details: slices.Repeat([]route.Detail{{RTT: time.Millisecond}}, len(r.Hops))}
		if c := w.save(vp, probe.Result{Dest: must(route.ParseAddr(p.GetDestination())), Trace: t}).Findings[0].Change; c != nil {
			w.do(vp, shard.Entry{Decisions: &shard.Decisions{Fates: []shard.Fate{{Change: c.Key, Kind: shard.InEvent, Event: e.ID}}}})
		}
	}, req
}

func TestAClosedRoundKeepsItsRoundTrips(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		old, next, trace, req := w.retraced(s, e)
		timed := func() bool { return must(wire.ParseTrace(listAll(s, req)[0].GetNewRoute())).Details[0].RTT > 0 }
		trace(next)
		if w.undo(e); !timed() {
			t.Skip("it never had them")
		}
		trace(old)
		trace(old)
		want(t, "the new route is still timed", timed(), true)
	})
}

func TestAClosedRoundListsThePathsWhoseOutageEndedInADetour(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		old, next, trace, req := w.retraced(s, e)
		trace(route.Route{Hops: old.Hops[:1], Stop: route.Dark})
		trace(next)
		w.undo(e)
		req.Unreachable = true
		want(t, "paths that were dark for 20 s", len(listAll(s, req)), 1)
	})
}
