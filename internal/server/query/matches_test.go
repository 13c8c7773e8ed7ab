package query_test

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAFilterThatIsAskedAgainSeesNewLabelsAndDestinations(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		count := func() int {
			filter := &api.PathFilter{VantagePoint: string(vpName(0)), Labels: map[string]string{"customer": "acme"}}
			return int(must(s.CountPaths(t.Context(), &api.ListPathsRequest{Filter: filter})).GetPaths())
		}
		want(t, "at first", count(), 1)
		acme := map[string]string{"customer": "acme"}
		w.cat.Do(&catalog.Entry{Labels: []catalog.Labelled{{Dest: dest(5), Labels: acme}, {Dest: dest(dests), Labels: acme}}})
		want(t, "with a new label", count(), 2)
		w.do(0, shard.Entry{Tracking: &shard.Tracking{Add: []route.Addr{dest(dests)}}})
		want(t, "with a new destination", count(), 3)
		want(t, "once more", count(), 3)
	})
}

func TestAFilterForgetsTheNumbersOfAShardThatWasEmptied(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		listed := func() string {
			filter := &api.PathFilter{VantagePoint: string(vpName(0)), Prefix: dest(5).String() + "/32"}
			return must(s.ListPaths(t.Context(), &api.ListPathsRequest{Filter: filter})).GetPaths()[0].GetDestination()
		}
		want(t, "at first", listed(), dest(5).String())
		if err := w.states[0].Load(shard.NewMemRows()); err != nil {
			t.Fatal(err)
		}
		for i := range dests {
			w.do(0, shard.Entry{Tracking: &shard.Tracking{VPs: []route.VP{vpName(0)}, Add: []route.Addr{dest(dests - 1 - i)}}})
		}
		want(t, "numbered afresh", listed(), dest(5).String())
	})
}
