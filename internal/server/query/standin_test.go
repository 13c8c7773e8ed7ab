package query_test

import (
	"net/netip"
	"testing"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

func (w *world) listPrefix(row string) {
	w.follow(w.cat.Do(&catalog.Entry{Wants: true, Listing: &catalog.Listing{Add: []target.Row{must(wire.ParseDest(row))}}}).Edit)
}

func TestNoTargetStandsInForANetworkThatIsRoutedSeparately(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.listPrefix("203.0.1.130/25")
		origins := &asn.Table{}
		for prefix, as := range map[string]route.ASN{"203.0.1.0/24": 2, "203.0.1.240/28": 3, "203.0.1.224/28": 2} {
			origins.Add(netip.MustParsePrefix(prefix), as)
		}
		w.cat.Do(&catalog.Entry{Origins: origins})
		for _, asked := range []string{"203.0.1.250", "203.0.1.240/28", "203.0.1.230"} {
			_, err := s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: asked})
			want(t, "route to "+asked, connect.CodeOf(err), connect.CodeNotFound)
			c := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Filter: &api.PathFilter{Prefix: asked}})).GetCoverage()
			want(t, "paths to "+asked, c.GetPaths(), 0)
			want(t, "nearest to "+asked, c.GetNearest(), "")
		}
		beside := must(s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: "203.0.1.200"}))
		want(t, "beside them", beside.GetDestination(), "203.0.1.130")
	})
}

func TestATargetStandsInWhereverAnAddressIsNotTracked(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.listPrefix("203.0.1.130/25")
		own, first := []route.Addr{addr("203.0.1.250")}, []route.VP{vpName(0)}
		w.do(0, shard.Entry{Tracking: &shard.Tracking{VPs: first, Add: own}})
		id, ctx, f := uint64(w.westFails().ID), t.Context(), &api.PathFilter{Prefix: "203.0.1.250"}
		moved := func(f *api.PathFilter) int {
			return int(must(s.CountPaths(ctx, &api.ListPathsRequest{EventId: id, Filter: f})).GetPaths())
		}
		check := func(when string, paths int) {
			res := must(s.GetEvent(ctx, &api.GetEventRequest{Id: id, Filter: f, Top: 10}))
			want(t, when+": moved", moved(f), paths)
			want(t, when+": tally", int(res.GetEvent().GetTally().GetReported()), paths)
			want(t, when+": ranked", len(res.GetTopVantagePoints()), paths)
			want(t, when+": events", len(must(s.ListEvents(ctx, &api.ListEventsRequest{Filter: f})).GetEvents()), 1)
			want(t, when+": tracked", must(s.CountPaths(ctx, &api.ListPathsRequest{Filter: f})).GetPaths(), vps)
		}
		all := moved(&api.PathFilter{Prefix: "203.0.1.130"})
		want(t, "the target moved at the first", moved(&api.PathFilter{VantagePoint: "vp0", Prefix: "203.0.1.130"}), 1)
		check("tracked at one", all-1)
		w.pass(time.Second)
		w.do(0, shard.Entry{Tracking: &shard.Tracking{VPs: first, Remove: own}})
		check("removed", all)
	})
}

func TestAnAnswerNamesTheTargetThatStandsIn(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.listPrefix("203.0.1.130/25")
		for asked, named := range map[string]string{"203.0.1.200": "203.0.1.130", "203.0.1.130": ""} {
			res := must(s.ListEvents(t.Context(), &api.ListEventsRequest{Filter: &api.PathFilter{Prefix: asked}, Coverage: true}))
			want(t, asked, res.GetWatched().GetStandIn(), named)
		}
	})
}
