package query_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

func TestNoRouteIsCurrentWithoutASourceOfItsIPVersion(t *testing.T) {
	w := newWorld(t)
	w.report(watched.Watching, 20)
	for range 30 {
		w.do(0, shard.Entry{Heard: []shard.Heard{{VP: "vp0", At: w.now, Doing: watched.Watching, Sourceless: probe.IPv4}}})
		w.advance(time.Second)
	}
	got := must(query.New(w.still()).GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp0", Destination: dest(4).String()}))
	want(t, "staleness", api.Name(got.GetStaleness()), "vantage_point_unheard")
	req := &api.ListEventsRequest{Since: atSecond(0), Filter: &api.PathFilter{VantagePoint: "vp0"}}
	want(t, "gaps", gapsOf(must(query.New(w.still()).ListEvents(t.Context(), req)).GetWatched()), "0.300 of 0-50, blind 15-50 400")
}
