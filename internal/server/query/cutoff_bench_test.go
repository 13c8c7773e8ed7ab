package query_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

// BenchmarkCutOff reads one vantage point of 250,000 paths, of which 30% never answer, and 10% were once cut off and are back.
func BenchmarkCutOff(b *testing.B) {
	const paths = 250_000
	for _, cut := range []int{0, 2500, 25_000} {
		s, rows := shard.NewInMemory()
		now, seq := start, uint64(0)
		way := func(i int, dark bool) (route.Addr, route.Route) {
			dest := route.AddrOf(netip.AddrFrom4([4]byte{240, byte(i >> 16), byte(i >> 8), byte(i)}))
			r := route.Route{Hops: []route.Addr{west, east, route.AddrOf(netip.AddrFrom4([4]byte{241, 0, byte(i >> 13), byte(i >> 5)})), dest}, Stop: route.Reached}
			if dark {
				r = route.Route{Hops: r.Hops[:1], Stop: route.Dark}
			} else if i%10 < 3 {
				r = route.Route{Hops: r.Hops[:3], Stop: route.Gap}
			}
			return dest, r
		}
		e := shard.Entry{Now: now, Version: roster.LatestVersion, Grants: []lease.Grant{{VP: "ams", Epoch: 1}}}
		for i := range paths {
			dest, r := way(i, false)
			e.Records = append(e.Records, route.Record{VP: "ams", Dest: dest, Trace: route.Trace{Route: r, At: now}})
		}
		s.Do(&e, rows)
		trace := func(first, n int, dark bool) {
			now, seq = now.Add(time.Minute), seq+1
			batch, fates := probe.Batch{Epoch: 1, Seq: seq}, &shard.Decisions{}
			for i := first; i < first+n; i++ {
				dest, r := way(i, dark)
				batch.Results = append(batch.Results, probe.Result{Dest: dest, At: now, Trace: &route.Trace{Route: r, At: now}})
			}
			for _, f := range s.Do(&shard.Entry{Now: now, Saves: []shard.Save{{VP: "ams", Batch: batch}}}, rows).Findings {
				fates.Fates = append(fates.Fates, shard.Fate{Change: f.Change.Key, Kind: shard.NotSpreading})
			}
			s.Do(&shard.Entry{Now: now, Decisions: fates}, rows)
		}
		trace(paths/2, paths/10, true)
		trace(paths/2, paths/10, false)
		trace(0, cut, true)
		store := query.Still{Cat: catalog.New(), States: []*shard.State{s}, Clock: func() route.Time { return now }}
		for _, oneIn := range []uint32{1, 156} { // the second is the default rule's at 100 million paths
			for _, cold := range []bool{false, true} {
				b.Run(fmt.Sprintf("cut=%d/one_in=%d/cold=%v", cut, oneIn, cold), func(b *testing.B) {
					service, found := query.New(store), uint32(0)
					for b.Loop() {
						if found = 0; cold {
							service = query.New(store)
						}
						for _, p := range must(service.CutOff(b.Context(), nil, oneIn)).Paths {
							found += p.Paths
						}
					}
					b.ReportMetric(float64(found), "paths")
				})
			}
		}
	}
}
