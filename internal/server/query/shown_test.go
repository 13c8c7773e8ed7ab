package query_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

func TestAnAddressInsideATrackedPrefixGetsThatPrefixsAnswer(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		w.follow(w.cat.Do(&catalog.Entry{Wants: true, Listing: &catalog.Listing{Add: []target.Row{must(wire.ParseDest("203.0.1.130/25"))}}}).Edit)
		id, ctx := uint64(w.westFails().ID), t.Context()
		for address, probed := range map[string]string{"203.0.1.250": "203.0.1.130", "203.0.1.192/26": "203.0.1.130", "203.0.1.132": "203.0.1.132"} {
			f, its := &api.PathFilter{Prefix: address}, &api.PathFilter{Prefix: probed}
			moved := must(s.CountPaths(ctx, &api.ListPathsRequest{EventId: id, Filter: its})).GetPaths()
			want(t, "some moved", moved > 0, true)
			want(t, "paths", must(s.CountPaths(ctx, &api.ListPathsRequest{Filter: f})).GetPaths(), vps)
			want(t, "in the event", must(s.GetEvent(ctx, &api.GetEventRequest{Id: id, Filter: f})).GetEvent().GetTally().GetReported(), moved)
			want(t, "events", len(must(s.ListEvents(ctx, &api.ListEventsRequest{Filter: f})).GetEvents()), 1)
			want(t, "destination", must(s.ListDestinations(ctx, &api.ListDestinationsRequest{Filter: f})).GetDestinations()[0].GetAddress(), probed)
			want(t, "route", must(s.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: "vp0", Destination: address})).GetDestination(), probed)
			history := must(s.GetHistory(ctx, &api.GetHistoryRequest{VantagePoint: "vp0", Destination: address}))
			want(t, "history", cmp.Or(history.GetDestination(), address), probed)
		}
	})
}

func TestALabelsRowCountsWhatItsFilterPicks(t *testing.T) {
	w := newWorld(t)
	w.cat.Do(&catalog.Entry{Labels: []catalog.Labelled{{Dest: dest(6), Labels: map[string]string{"customer": "ACME"}}}})
	s := query.New(w.still())
	rows := must(s.Crossing(t.Context(), border.Place{Hops: []route.Addr{edge}}, nowhere, nil)).GetTopLabels()
	picked := must(s.CountPaths(t.Context(), &api.ListPathsRequest{Filter: &api.PathFilter{Labels: map[string]string{"customer": "acme"}}}))
	want(t, "rows", len(rows), 1)
	want(t, "paths", rows[0].GetPaths(), picked.GetPaths())
}

func TestAnImpactThatLeavesRowsOutSaysSo(t *testing.T) {
	s := query.New(newWorld(t).still())
	impact := func(top uint32) *api.GetImpactResponse {
		return must(s.Crossing(t.Context(), border.Place{Hops: []route.Addr{edge}}, nowhere, &api.GetImpactRequest{Top: top}))
	}
	if cut, whole := impact(1), impact(1000); int(cut.GetLeftOut().GetVantagePoints()) != len(whole.TopVantagePoints)-1 || cut.LeftOut == nil || whole.LeftOut != nil {
		t.Errorf("it lists %d of %d vantage points, and does not say so", len(cut.TopVantagePoints), len(whole.TopVantagePoints))
	}
}

func TestAnImpactWarnsOfARecentRepair(t *testing.T) {
	w := newWorld(t)
	w.undo(w.westFails())
	w.pass(time.Second)
	res := must(query.New(w.still()).Crossing(t.Context(), border.Place{Hops: []route.Addr{west}}, nowhere, nil))
	want(t, "warnings", strings.HasPrefix(strings.Join(res.GetWarnings(), ""), "Event 1 ended lately."), true)
}

func TestADestinationThatAnEventHasCutOffDoesNotAnswer(t *testing.T) {
	w, dark := newWorld(t), route.Route{Hops: []route.Addr{gateway, west}, Stop: route.Dark}
	w.pass(time.Second)
	e := w.sight(via(west, 0), dark, 0)
	way, _ := detour.Traced("", via(west, 0), dark, nil)
	w.move(e, 0, ledger.InferredChanged, roaring.BitmapOf(2))
	w.update(0, shard.EventUpdate{ID: e.ID, Round: 1, Detours: []detour.Detour{way}})
	w.pass(2 * time.Second)
	rows := must(query.New(w.still()).ListDestinations(t.Context(), &api.ListDestinationsRequest{Filter: &api.PathFilter{VantagePoint: "vp0"}})).GetDestinations()
	want(t, "beside the hole", rows[1].GetAnswers(), true)
	want(t, "in the hole", rows[2].GetAnswers(), false)
}
