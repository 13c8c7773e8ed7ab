package query_test

import (
	"slices"
	"strings"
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

func TestOnlyPathsTracedAsCutOffAreListedSo(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		old, _, trace, one := w.retraced(s, e)
		cutShort := func() (dests []string) {
			for _, p := range must(s.ListCutShort(t.Context(), &api.ListPathsRequest{EventId: uint64(e.ID), Routes: true})).GetPaths() {
				dests = append(dests, p.GetDestination())
			}
			return dests
		}
		want(t, "paths before the cut", len(cutShort()), 0)
		trace(route.Route{Hops: old.Hops[:1], Stop: route.Dark})
		want(t, "paths in the open round", strings.Join(cutShort(), " "), one.GetOnly()[0].GetDestination())
		w.undo(e)
		trace(old)
		want(t, "paths in the closed round", strings.Join(cutShort(), " "), one.GetOnly()[0].GetDestination())
	})
}
