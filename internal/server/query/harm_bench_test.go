package query_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// largeEvent has 3 million paths leave west at 400 vantage points. One in 20 is traced, and one in darkOneIn of those is cut off.
func largeEvent(b *testing.B, darkOneIn int) (*world, *event.Event) {
	const sites, paths, tracedOneIn = 400, 7500, 20
	w := newWorld(b)
	for vp := range sites {
		e := shard.Entry{Grants: []lease.Grant{{VP: vpName(vp), Epoch: 1}}}
		for i := range paths {
			e.Records = append(e.Records, route.Record{VP: vpName(vp), Dest: dest(i), Trace: route.Trace{Route: via(west, i), At: start.Add(-40 * time.Minute)}, OwnFlow: true})
		}
		w.do(vp, e)
	}
	w.pass(time.Second)
	all, dark, usual := roaring.New(), route.Route{Hops: []route.Addr{gateway}, Stop: route.Dark}, via(bypass, 0)
	if all.AddRange(0, paths); darkOneIn == 1 {
		usual = dark
	}
	e := w.sight(via(west, 0), via(bypass, 0), 0)
	way, _ := detour.Traced("", via(west, 0), usual, nil)
	w.pass(5 * time.Second)
	for vp, traced := 0, 0; vp < sites; vp++ {
		w.update(vp, shard.EventUpdate{ID: e.ID, Round: 1, Began: e.Began, Left: []route.Addr{west}, Detours: []detour.Detour{way}})
		w.move(e, vp, ledger.InferredChanged, all)
		for i := 0; i < paths; i, traced = i+tracedOneIn, traced+1 {
			t := &route.Trace{Route: via(bypass, i), At: w.now}
			if traced%darkOneIn == 0 {
				t.Route = dark
			}
			key := w.save(vp, probe.Result{Dest: dest(i), Trace: t}).Findings[0].Change.Key
			w.do(vp, shard.Entry{Decisions: &shard.Decisions{Fates: []shard.Fate{{Change: key, Kind: shard.InEvent, Event: e.ID}}}})
		}
	}
	w.pass(20 * time.Second)
	return w, e
}

// BenchmarkHarm times one reading of a large event's harm. A headline, a round of a report and a look at a rule each take one.
func BenchmarkHarm(b *testing.B) {
	for name, darkOneIn := range map[string]int{"all dark": 1, "ten dark": 15_000, "15,000 dark": 10} {
		b.Run(name, func(b *testing.B) {
			w, e := largeEvent(b, darkOneIn)
			desk, unreachable := w.desk(query.New(w.still())), uint32(0)
			for b.Loop() {
				unreachable = must(desk.DescribeEvent(b.Context(), &api.DescribeEventRequest{Id: uint64(e.ID)})).GetAll().GetUnreachable()
			}
			b.ReportMetric(float64(unreachable), "unreachable")
		})
	}
}
