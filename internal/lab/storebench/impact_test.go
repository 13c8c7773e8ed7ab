package storebench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// BenchmarkImpact asks what crosses the busiest second hops of 40 vantage points, and the border with the most paths.
func BenchmarkImpact(b *testing.B) {
	f := newFleet(b, 40)
	f.load(f.pack())
	cat := catalog.New()
	still := query.Still{Cat: cat, Clock: func() route.Time { return route.TimeOf(time.Now()) }}
	entry := &catalog.Entry{Origins: &asn.Table{}}
	for _, row := range f.net.Prefixes {
		entry.Origins.Add(row.Prefix, row.AS)
	}
	hops, borders := map[route.Addr]int{}, map[[2]route.ASN]int{}
	for _, m := range f.shards {
		still.States = append(still.States, m.State)
		for _, vp := range m.VPs() {
			for d := 0; d < m.Table().Dests(); d += 1000 {
				r, _ := vp.Routes.Route(routeset.Dest(d), nil)
				hops[r.At(2)] += 1000
				for ttl := range r.Hops {
					if near, far := entry.Origins.Of(r.At(ttl)), entry.Origins.Of(r.At(ttl+1)); near != far && min(near, far) != 0 {
						borders[[2]route.ASN{near, far}]++
					}
				}
			}
			for d := len(entry.Labels); d < m.Table().Dests(); d++ {
				entry.Labels = append(entry.Labels, catalog.Labelled{Dest: m.Table().Addr(routeset.Dest(d)), Labels: map[string]string{"customer": fmt.Sprint(d / 50), "weight": "2"}})
			}
		}
	}
	cat.Do(entry)
	delete(hops, route.Silent)
	var router border.Place
	paths := 0
	for _, hop := range slices.SortedFunc(maps.Keys(hops), func(a, b route.Addr) int { return cmp.Or(hops[b]-hops[a], a.Compare(b)) }) {
		if paths < 3_000_000 {
			router.Hops, paths = append(router.Hops, hop), paths+hops[hop]
		}
	}
	busiest := slices.MaxFunc(slices.Collect(maps.Keys(borders)), func(a, b [2]route.ASN) int { return borders[a] - borders[b] })
	for name, place := range map[string]border.Place{"hops": router, "neighbour": {Neighbour: busiest[1], Owners: border.Owners{Own: busiest[:1]}}} {
		began := time.Now()
		res := must(query.New(still).Crossing(b.Context(), place, func(*api.Cause) bool { return false }, &api.GetImpactRequest{}))
		f.reportTime(name+"-s", time.Since(began))
		b.ReportMetric(float64(res.GetPaths()), name+"-paths")
	}
}
