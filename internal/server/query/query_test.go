package query_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

func routeOf(t *testing.T, s *query.Service, i int) *api.GetRouteResponse {
	return must(s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: dest(i).String()}))
}

func TestARouteIsCurrentOnlyWhileNothingSpeaksAgainstIt(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		want(t, "at first", routeOf(t, s, 2).GetCurrent(), true)

		w.save(0, probe.Result{Dest: dest(1), TTL: 2, Hop: bypass})
		want(t, "after a mismatch", routeOf(t, s, 1).GetStaleness(), api.Staleness_STALENESS_DOUBTED)

		e := w.westFails()
		inferred := routeOf(t, s, 2)
		want(t, "inferred", inferred.GetStaleness(), api.Staleness_STALENESS_SUSPECTED)
		want(t, "its event", inferred.GetEventIds()[0], uint64(e.ID))
		want(t, "its measured route", hops(inferred.GetRoute()), text(via(west, 2)))
		want(t, "its predicted route", hops(inferred.GetPredicted()), text(via(bypass, 2)))
		want(t, "the predicted hop", inferred.GetPredicted().GetDetails()[1].GetEvidence(), api.Evidence_EVIDENCE_PREDICTED)
		want(t, "traced before", routeOf(t, s, 0).GetCurrent(), false)
		w.save(0, probe.Result{Dest: dest(0), Trace: &route.Trace{Route: via(bypass, 0)}})
		want(t, "traced since", routeOf(t, s, 0).GetCurrent(), true)

		w.advance(10 * time.Second)
		unheard := routeOf(t, s, 0)
		want(t, "unheard", unheard.GetStaleness(), api.Staleness_STALENESS_VANTAGE_POINT_UNHEARD)
		want(t, "unheard and current", unheard.GetCurrent(), false)
		want(t, "as of", wire.Time(unheard.GetAsOf()), w.now)
	})
}

func TestThePastOutlivesAnUndo(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		during := w.now
		w.pass(3 * time.Minute)
		w.trace(0, 0, west, shard.Undo, e.ID)
		ctx, vp, d := t.Context(), string(vpName(0)), dest(0).String()

		for at, core := range map[route.Time]route.Addr{start: west, during: bypass, w.now: west} {
			then := must(s.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: vp, Destination: d, At: wire.Stamp(at)}))
			want(t, "the route then", hops(then.GetRoute()), text(via(core, 0)))
			want(t, "current", then.GetCurrent(), false)
		}
		crossed := listAll(s, &api.ListPathsRequest{Through: bypass.String(), At: wire.Stamp(during), Routes: true})
		want(t, "paths through the bypass then", len(crossed), 1)
		want(t, "its route", hops(crossed[0].GetRoute()), text(via(bypass, 0)))
		want(t, "and now", len(listAll(s, &api.ListPathsRequest{Through: bypass.String()})), 0)

		diff := must(s.DiffRoutes(ctx, &api.DiffRoutesRequest{VantagePoint: vp, Destination: d}))
		want(t, "the last change", fmt.Sprint(diff.GetZones()[0].GetOldHops(), diff.GetZones()[0].GetNewHops()), "[198.51.100.3] [198.51.100.1]")

		history := must(s.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: vp, Destination: d, Limit: 2}))
		want(t, "truncated", history.GetTruncated(), true)
		want(t, "fates", fmt.Sprint(history.GetChanges()[0].GetFate(), history.GetChanges()[1].GetFate()), "FATE_IN_EVENT FATE_UNDO")

		changes := must(s.ListChanges(ctx, &api.ListChangesRequest{Since: wire.Stamp(start), Until: wire.Stamp(w.now)}))
		want(t, "changes before the undo", len(changes.GetChanges()), 1)
	})
}

func TestAnEventAddsUp(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		check := func() {
			res := must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID), Top: 1}))
			tally := res.GetEvent().GetTally()
			want(t, "states", fmt.Sprint(tally.GetStates()), "map[changed:1 inferred_changed:998 unchanged:1]")
			want(t, "total", tally.GetTotal(), 1000)
			want(t, "vantage points", tally.GetVantagePoints(), vps)
			want(t, "top origin", fmt.Sprint(res.GetTopOrigins()[0].GetName(), "=", res.GetTopOrigins()[0].GetPaths()), "AS1=639")
			want(t, "top label", res.GetTopLabels()[0].GetPaths(), vps)
			for _, p := range listAll(s, &api.ListPathsRequest{EventId: uint64(e.ID), Routes: true, PageSize: 333}) {
				want(t, "old", p.GetOldRoute().GetHops()[1], west.String())
				want(t, "has a new route", p.GetNewRoute() != nil, p.GetState() != api.PathState_PATH_STATE_UNCHANGED)
				want(t, "predicted", p.GetNewRoute().GetPredicted(), p.GetState() == api.PathState_PATH_STATE_INFERRED_CHANGED)
				want(t, "old destination", p.GetOldRoute().GetHops()[3], p.GetDestination())
				want(t, "has a proof", p.GetProof() != nil, p.GetState() == api.PathState_PATH_STATE_CHANGED)
			}
		}
		check()

		w.undo(e)
		for vp := range vps {
			w.update(vp, shard.EventUpdate{ID: e.ID, Round: 1, Close: event.Undone})
		}
		w.pass(time.Hour) // the ledgers leave memory
		check()
	})
}

func TestEventsAreFiltered(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		list := func(req *api.ListEventsRequest) *api.ListEventsResponse { return must(s.ListEvents(t.Context(), req)) }
		w.westFails()
		w.sight(via(east, 1), via(addr("192.0.2.77"), 1), 0)
		want(t, "events, less the one that is forming", len(list(&api.ListEventsRequest{}).GetEvents()), 1)
		want(t, "large ones", len(list(&api.ListEventsRequest{MinPaths: 1000}).GetEvents()), 0)
		want(t, "earlier ones", len(list(&api.ListEventsRequest{Until: wire.Stamp(start)}).GetEvents()), 0)

		acme := list(&api.ListEventsRequest{Filter: &api.PathFilter{Labels: map[string]string{"customer": "acme"}}})
		want(t, "a customer's paths", acme.GetEvents()[0].GetTally().GetReported(), vps)

		w.save(0, probe.Result{Dest: dest(3), TTL: 2, Hop: east})
		quiet := list(&api.ListEventsRequest{Filter: &api.PathFilter{Prefix: dest(3).String()}})
		want(t, "events of a quiet destination", len(quiet.GetEvents()), 0)
		c := quiet.GetCoverage()
		want(t, "coverage", fmt.Sprint(c.GetPaths(), c.GetCheckedLastMinute(), c.GetCheckedLastDay()), "5 1 1") // the rest were only imported
	})
}

func TestAChangeThatDoesNotSpreadIsAccountedFor(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.pass(time.Second)
		w.trace(2, 1, bypass, shard.NotSpreading, 0)
		key := &api.ChangeKey{VantagePoint: string(vpName(2)), Destination: dest(1).String(), At: wire.Stamp(w.now)}
		w.pass(time.Second)
		w.trace(3, 3, bypass, shard.NotSpreading, 0) // it has left east since, and still counts
		count := must(s.CountPaths(t.Context(), &api.ListPathsRequest{ZonesOf: key}))
		want(t, "states", fmt.Sprint(count.GetStates()), "map[changed:1 not_spreading:999]")
	})
}

func TestPagesAgreeWithCounts(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		id := uint64(w.westFails().ID)
		for total, req := range map[int]*api.ListPathsRequest{
			2000: {},
			999:  {Through: west.String()},
			1000: {Through: west.String(), At: wire.Stamp(start)},
			400:  {Through: gateway.String(), Filter: &api.PathFilter{VantagePoint: "vp3"}},
			360:  {EventId: id, Filter: &api.PathFilter{Asn: 2}},
			2:    {EventId: id, States: []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_UNCHANGED}},
			1:    {EventId: id, Only: []*api.PathKey{{VantagePoint: "vp4", Destination: "203.0.0.8"}, {VantagePoint: "vp4", Destination: "203.0.0.9"}}},
			0:    {At: wire.Stamp(start.Add(-2 * time.Hour))},
		} {
			want(t, "count", int(must(s.CountPaths(t.Context(), req)).GetPaths()), total)
			for _, req.PageSize = range []uint32{1, 200, 257, 0} {
				paths, seen := listAll(s, req), map[string]bool{}
				for _, p := range paths {
					seen[p.GetVantagePoint()+p.GetDestination()] = true
				}
				want(t, "listed and distinct", fmt.Sprint(len(paths), len(seen)), fmt.Sprint(total, total))
			}
		}
	})
}

func TestBadQuestionsAreRefused(t *testing.T) {
	both(t, func(t *testing.T, _ *world, s *query.Service) {
		for reason, req := range map[string]*api.ListPathsRequest{
			"not_found: there is no event 7":                {EventId: 7},
			`not_found: there is no vantage point "x"`:      {Filter: &api.PathFilter{VantagePoint: "x"}},
			"invalid_argument: 10.0.0.1 is a private":       {Through: "10.0.0.1"},
			`invalid_argument: "west" is not an IP address`: {Through: "west"},
			"invalid_argument: paths have states only":      {States: []api.PathState{1}},
			"invalid_argument: 99 is not a path state":      {EventId: 1, States: []api.PathState{99}},
			"invalid_argument: at most 10000":               {PageSize: 10_001},
			"invalid_argument: the page token":              {PageToken: "gxhjAAA"},
		} {
			if _, err := s.ListPaths(t.Context(), req); err == nil || !strings.HasPrefix(err.Error(), reason) {
				t.Errorf("got %v, want %s", err, reason)
			}
		}
	})
}

func FuzzTokens(f *testing.F) {
	w := newWorld(f)
	w.westFails()
	s, ctx := query.New(w.still()), context.Background()
	f.Add(must(s.ListPaths(ctx, &api.ListPathsRequest{PageSize: 1})).GetNextPageToken())
	f.Add(must(s.GetMembership(ctx, &api.MembershipRequest{})).GetCursor())
	f.Fuzz(func(t *testing.T, token string) {
		_, errPaths := s.ListPaths(ctx, &api.ListPathsRequest{PageToken: token, PageSize: 1})
		_, errMembers := s.GetMembership(ctx, &api.MembershipRequest{Cursor: token})
		_, errNews := s.EventNews(ctx, &api.WatchEventsRequest{Cursor: token})
		for _, err := range []error{errPaths, errMembers, errNews} {
			if err != nil && connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("token %q: %v", token, err)
			}
		}
	})
}

func TestAnEventNamesALeadOnceEveryLedgerCoversIt(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		leads := func() int {
			return len(must(s.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID)})).GetLeads())
		}
		cover := func(vp, leads int) { w.update(vp, shard.EventUpdate{ID: e.ID, Round: e.Round, Leads: leads}) }
		cover(0, 1)
		want(t, "leads while one shard covers it", leads(), 0)
		for vp := range vps {
			cover(vp, 1)
		}
		want(t, "leads once all do", leads(), 1)
	})
}
