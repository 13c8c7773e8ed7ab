package query_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/oncall"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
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

func TestAClosedRoundKeepsItsRoundTrips(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		old, next, trace, req := w.retraced(s, e)
		timed := func() bool { return must(wire.ParseTrace(listAll(s, req)[0].GetNewRoute())).Details[0].RTT > 0 }
		trace(next)
		if w.undo(e); !timed() {
			t.Fatal("it never had them")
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
		s.Sieve = w.desk(s).SieveUnreachable
		req.Unreachable = true
		want(t, "paths that were dark for 20 s", len(listAll(s, req)), 1)
		req.Only, req.PageToken = nil, ""
		want(t, "their count", must(s.CountPaths(t.Context(), req)).GetPaths(), 1)
	})
}

func TestATrailHasTheBreakThatCameBeforeItsTime(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		cut := route.Route{Hops: []route.Addr{gateway, west}, Stop: route.Dark}
		for _, r := range []route.Route{cut, via(west, 0)} {
			w.pass(time.Minute)
			w.save(0, probe.Result{Dest: dest(0), Trace: &route.Trace{Route: r, At: w.now}})
			w.pass(time.Minute)
			trails := must(s.ReadTrails(t.Context(), map[route.VP][]route.Addr{vpName(0): {dest(0)}}, w.now, 0))
			want(t, "it has the break", trails[0].Last.Equal(cut), r.Stop.Broken())
		}
	})
}

// deskHost is as much of a server as following a round's paths takes.
type deskHost struct {
	unused
	*query.Service
	w *world
}

type unused struct{ host.Host }

func (deskHost) Mixed() bool { return false }

func (h deskHost) Trails(ctx context.Context, paths map[route.VP][]route.Addr, since, until route.Time) ([]route.Trail, error) {
	return h.ReadTrails(ctx, paths, since, until)
}

func (h deskHost) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(h.w.cat)
	return h.w.now, nil
}

func (w *world) desk(s *query.Service) *oncall.Desk {
	return oncall.New(deskHost{Service: s, w: w}, func(read func(*catalog.State)) { read(w.cat) }, slog.New(slog.DiscardHandler))
}
