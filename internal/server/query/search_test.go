package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAnEventStaysInSightWhileItsNextRoundForms(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		w.undo(e)
		w.pass(time.Minute)
		next := *w.sight(via(west, 0), via(bypass, 0), e.ID)
		next.Status, next.Opened = event.Forming, 0
		w.put(next)
		hits := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Filter: &api.PathFilter{Prefix: dest(4).String()}})).GetEvents()
		want(t, "hits", len(hits), 1)
		want(t, "as it last was", fmt.Sprint(hits[0].GetStatus(), hits[0].GetRound(), hits[0].GetTally().GetReported()), "EVENT_STATUS_UNDONE 1 5")
		want(t, "by its id", must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID)})).GetEvent().GetRound(), 1)
	})
}

func TestAListHasATokenOnlyIfItIsCut(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		for i := range 5 {
			e := *w.sight(via(west, 0), via(bypass, 0), 0)
			e.Background = i == 1
			if w.put(e); i > 0 {
				w.move(&e, 0, ledger.InferredChanged, roaring.BitmapOf(4))
			}
		}
		w.pass(2 * time.Second)
		pages := func(req *api.ListEventsRequest) (ids string) {
			for {
				page := must(s.ListEvents(t.Context(), req))
				for _, e := range page.GetEvents() {
					ids += fmt.Sprint(e.GetId())
				}
				if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
					return ids
				}
				ids += " "
			}
		}
		want(t, "all", pages(&api.ListEventsRequest{PageSize: 2}), "54 32 1")
		want(t, "hits", pages(&api.ListEventsRequest{PageSize: 2, Filter: &api.PathFilter{Labels: map[string]string{"Customer": "ACME"}}}), "54 32")
		want(t, "incidents", pages(&api.ListEventsRequest{NoBackground: true}), "5431")
	})
}

func TestAnUntrackedAddressPointsToItsNetwork(t *testing.T) {
	both(t, func(t *testing.T, _ *world, s *query.Service) {
		none := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Filter: &api.PathFilter{Prefix: "203.0.1.200"}}))
		want(t, "nearest", none.GetCoverage().GetNearest(), "203.0.1.129")
		_, err := s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: "203.0.1.200"})
		want(t, "in the error", strings.Contains(fmt.Sprint(err), "does track 203.0.1.129"), true)
	})
}

func TestWeightRanksWhoIsHit(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		w.cat.Do(&catalog.Entry{Labels: []catalog.Labelled{{Dest: dest(300), Labels: map[string]string{"customer": "bank", "weight": "100"}}}})
		res := must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID), Top: 5}))
		var ranked []string
		for _, share := range append(res.GetTopOrigins(), res.GetTopLabels()...) {
			ranked = append(ranked, fmt.Sprint(share.GetName(), " ", share.GetPaths(), " ", share.GetWeight()))
		}
		want(t, "ranked", strings.Join(ranked, ", "), "AS2 360 855, AS1 639 639, customer=bank 5 500, customer=acme 5 5")
		want(t, "in all", res.GetWeight(), 1494)
		res = must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID), Top: 1, Filter: &api.PathFilter{VantagePoint: "vp2", Asn: 2}}))
		want(t, "filtered", res.GetWeight(), 171)
		_, err := s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID), Round: 2})
		want(t, "a round to come", err != nil, true)
		want(t, "its round", wire.Time(res.GetEvent().GetRounds()[0].GetBeganAt()), e.Began)
	})
}

func TestPathsCanBeSiftedForTheUnreachable(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.pass(time.Second)
		refused := route.Route{Hops: []route.Addr{gateway, west}, Stop: route.Unreachable}
		e := w.sight(via(west, 0), via(bypass, 0), 0)
		w.pass(2 * time.Second)
		w.trace(0, 0, bypass, shard.InEvent, e.ID)
		out := w.save(0, probe.Result{Dest: dest(2), Trace: &route.Trace{Route: refused, At: w.now}})
		w.do(0, shard.Entry{Decisions: &shard.Decisions{Fates: []shard.Fate{{Change: out.Findings[0].Change.Key, Kind: shard.InEvent, Event: e.ID}}}})
		w.move(e, 0, ledger.Changed, roaring.BitmapOf(0, 2))
		req := &api.ListPathsRequest{EventId: uint64(e.ID), Unreachable: true}
		paths := listAll(s, req)
		want(t, "listed", len(paths), 1)
		want(t, "which", paths[0].GetDestination(), dest(2).String())
		want(t, "routes that were not asked for", paths[0].GetRoute() == nil && paths[0].GetNewRoute() == nil, true)
		want(t, "counted", must(s.CountPaths(t.Context(), req)).GetPaths(), 1)
		req.EventId, req.Through = 0, west.String() // a route that is cut off lacks most of its hops
		_, err := s.ListPaths(t.Context(), req)
		want(t, "a list by hop with no event", connect.CodeOf(err), connect.CodeInvalidArgument)
		_, err = s.CountPaths(t.Context(), req)
		want(t, "a count by hop with no event", connect.CodeOf(err), connect.CodeInvalidArgument)
	})
}

func TestAnEventsPathsAreFoundByEitherRoute(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		for hop, n := range map[route.Addr]uint32{west: 1000, bypass: 999, east: 0} {
			want(t, hop.String(), must(s.CountPaths(t.Context(), &api.ListPathsRequest{EventId: uint64(e.ID), Through: hop.String()})).GetPaths(), n)
		}
	})
}

func TestASearchFindsEveryRoundOfAFlap(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.sight(via(west, 0), via(bypass, 0), 0)
		var began []route.Time
		for round, paths := range [][]uint32{{2, 4}, {2}, {2, 4, 6}, {2}} {
			if round > 0 {
				e = w.sight(via(west, 0), via(bypass, 0), e.ID)
			}
			began = append(began, w.now)
			w.move(e, 0, ledger.InferredChanged, roaring.BitmapOf(paths...))
			w.pass(10 * time.Second)
			w.undo(e)
			w.pass(time.Minute)
		}
		find := func(i int, since, until route.Time) (found string) {
			req := &api.ListEventsRequest{Filter: &api.PathFilter{Prefix: dest(i).String()}, Since: wire.Stamp(since), Until: wire.Stamp(until)}
			for _, hit := range must(s.ListEvents(t.Context(), req)).GetEvents() {
				for _, r := range hit.GetRounds() {
					if r.GetPaths() > 0 {
						want(t, "its start", wire.Time(r.GetBeganAt()), began[r.GetNumber()-1])
						want(t, "its end", wire.Time(r.GetClosedAt()), began[r.GetNumber()-1].Add(10*time.Second))
						found += fmt.Sprint(r.GetNumber())
					}
				}
			}
			return found
		}
		want(t, "in all", find(2, 0, 0), "1234")
		want(t, "only in earlier rounds", find(4, 0, 0), "13")
		want(t, "since", find(4, began[1], 0), "3")
		want(t, "between two rounds", find(2, began[1].Add(20*time.Second), began[2]), "")
		want(t, "never", find(8, 0, 0), "")
		want(t, "a round's paths", len(listAll(s, &api.ListPathsRequest{EventId: uint64(e.ID), Round: 3})), 3)
	})
}

func TestAnEarlierRoundIsServedWithItsOwnLeads(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.sight(via(west, 0), via(bypass, 0), 0)
		w.move(e, 0, ledger.InferredChanged, roaring.BitmapOf(2))
		w.pass(10 * time.Second)
		w.undo(e)
		w.update(0, shard.EventUpdate{ID: e.ID, Round: 1, Close: event.Undone})
		again := *w.sight(via(west, 0), via(bypass, 0), e.ID)
		again.Leads = []event.Lead{{Hop: via(bypass, 0).Hops[1]}}
		w.put(again)
		got := must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID), Round: 1}))
		want(t, "its leads", fmt.Sprint(got.GetLeads()), fmt.Sprintf("[%s]", e.Leads[0].Hop))
	})
}
