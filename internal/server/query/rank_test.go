package query_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

func farDest(i int) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{100, byte(64 + i>>16), byte(i >> 8), byte(i)}))
}

// scattered has event 1 move some paths of each shard, and tells moved of them. Every fourth shard numbers its destinations otherwise.
// Each four destinations have an origin, and every seventh has a customer and a weight.
func scattered(shards, dests int, moved func(vp route.VP, dest int)) query.Still {
	rng, origins := rand.New(rand.NewPCG(3, 4)), &asn.Table{}
	still := query.Still{Cat: catalog.New(), Clock: func() route.Time { return start }}
	var labels []catalog.Labelled
	for i := range dests {
		if i%4 == 0 {
			origins.Add(netip.PrefixFrom(farDest(i).IP(), 30), route.ASN(1+i/4))
		}
		if i%7 == 0 {
			labels = append(labels, catalog.Labelled{Dest: farDest(i), Labels: map[string]string{"customer": fmt.Sprint(i % 5), catalog.WeightLabel: "3"}})
		}
	}
	still.Cat.Do(&catalog.Entry{Now: start, Origins: origins, Labels: labels, Events: []*event.Event{{ID: 1, Round: 1, Status: event.Open, Began: start, Opened: start}}})
	for index := range shards {
		state, rows := shard.NewInMemory()
		order, update := make([]int, dests), shard.EventUpdate{ID: 1, Round: 1}
		for i := range order {
			order[i] = i
		}
		if index%4 == 3 {
			order = rng.Perm(dests)
		}
		for _, vp := range []route.VP{vpName(2 * index), vpName(2*index + 1)} {
			e, paths := shard.Entry{Now: start}, roaring.New()
			for _, i := range order {
				way := route.Route{Hops: []route.Addr{west, farDest(i)}, Stop: route.Reached}
				e.Records = append(e.Records, route.Record{VP: vp, Dest: farDest(i), Trace: route.Trace{Route: way, At: start.Add(-time.Hour)}})
			}
			state.Do(&e, rows)
			for _, i := range order {
				if d, _ := state.Table().DestOf(farDest(i)); rng.IntN(3) == 0 {
					paths.Add(uint32(d))
					moved(vp, i)
				}
			}
			update.Moves = append(update.Moves, shard.Move{VP: vp, To: ledger.InferredChanged, Paths: paths})
		}
		state.Do(&shard.Entry{Now: start, Decisions: &shard.Decisions{Events: []shard.EventUpdate{update}}}, rows)
		still.States = append(still.States, state)
	}
	return still
}

func TestARankingAddsUpEveryPathOnceWhereverItsShardIs(t *testing.T) {
	plain := map[string]*api.Share{}
	still := scattered(9, 20_000, func(vp route.VP, i int) {
		names, weight := []string{string(vp), fmt.Sprint("AS", 1+i/4)}, 1.0
		if i%7 == 0 {
			names, weight = append(names, fmt.Sprint("customer=", i%5)), 3
		}
		for _, name := range names {
			share := cmp.Or(plain[name], &api.Share{})
			share.Paths, share.Weight, plain[name] = share.GetPaths()+1, share.GetWeight()+weight, share
		}
	})
	spread := member{Still: still, calls: new(atomic.Int64)}
	for _, store := range []query.Store{still, spread, counted{spread, true, new(atomic.Int64), new(atomic.Int64)}} {
		res := must(query.New(store).GetEvent(t.Context(), &api.GetEventRequest{Id: 1, Top: 10_000}))
		all := slices.Concat(res.GetTopVantagePoints(), res.GetTopOrigins(), res.GetTopLabels())
		want(t, "rows", len(all), len(plain))
		for _, got := range all {
			share := plain[got.GetName()]
			want(t, got.GetName(), fmt.Sprint(got.GetPaths(), got.GetWeight()), fmt.Sprint(share.GetPaths(), share.GetWeight()))
		}
	}
}

func BenchmarkRanking(b *testing.B) {
	s := query.New(member{Still: scattered(48, 60_000, func(route.VP, int) {}), calls: new(atomic.Int64)})
	b.ReportAllocs()
	for b.Loop() {
		must(s.GetEvent(b.Context(), &api.GetEventRequest{Id: 1, Top: 1}))
	}
}
