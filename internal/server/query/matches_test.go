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
		fifth := map[string]string{"place": "fifth"}
		w.cat.Do(&catalog.Entry{Labels: []catalog.Labelled{{Dest: dest(5), Labels: fifth}}})
		check := func(when string) {
			for _, filter := range []*api.PathFilter{{Prefix: dest(5).String() + "/32"}, {Labels: fifth}} {
				filter.VantagePoint = string(vpName(0))
				want(t, when, must(s.ListPaths(t.Context(), &api.ListPathsRequest{Filter: filter})).GetPaths()[0].GetDestination(), dest(5).String())
			}
		}
		check("at first")
		if err := w.states[0].Load(shard.NewMemRows()); err != nil {
			t.Fatal(err)
		}
		for i := range dests {
			w.do(0, shard.Entry{Tracking: &shard.Tracking{VPs: []route.VP{vpName(0)}, Add: []route.Addr{dest(dests - 1 - i)}}})
		}
		check("numbered afresh")
	})
}

func TestAPrefixOfAnyLengthHasJustItsOwnDestinations(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		var all []route.Addr
		for _, text := range []string{"2001:db8::1", "2001:db8::2", "2001:db8::8000:0:0:1", "2001:db8:0:1::1", "2a00::1", "203.0.113.7"} {
			all = append(all, must(route.ParseAddr(text)))
		}
		w.do(0, shard.Entry{Tracking: &shard.Tracking{VPs: []route.VP{vpName(0)}, Add: all}})
		for i := range dests {
			all = append(all, dest(i))
		}
		for _, base := range []route.Addr{all[0], dest(5)} {
			for bits := range base.IP().BitLen() + 1 {
				prefix, inside := must(base.IP().Prefix(bits)), 0
				for _, a := range all {
					if prefix.Contains(a.IP()) {
						inside++
					}
				}
				filter := &api.PathFilter{VantagePoint: string(vpName(0)), Prefix: prefix.String()}
				want(t, prefix.String(), int(must(s.CountPaths(t.Context(), &api.ListPathsRequest{Filter: filter})).GetPaths()), inside)
			}
		}
	})
}
