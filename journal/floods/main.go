// Floods measures how long one empty server takes to acknowledge probers while clients flood it.
//
//	GOMAXPROCS=2 changewatch server --data DIR &
//	go run ./journal/floods 127.0.0.1:7400
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/link"
)

const (
	vps, dests = 40, 20_000
	span       = 6 * time.Second
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func dest(i int) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{240, 0, byte(i >> 8), byte(i)}))
}

func main() {
	address := os.Args[1]
	c := must(client.New([]string{address}, client.Options{}))
	for vp := range vps {
		e := routepack.NewEncoder(route.VP(fmt.Sprint(vp)), true)
		for d := range dests {
			e.Add(dest(d), route.Route{Hops: []route.Addr{dest(60_000), dest(50_000 + d%100), dest(d)}, Stop: route.Reached}, 1e12)
		}
		must(c.Import(context.Background(), &api.ImportRequest{Bulk: e.Packs()[0]}))
	}
	getRoute := func(ctx context.Context) error {
		_, err := c.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: fmt.Sprint(rand.IntN(vps)), Destination: dest(rand.IntN(dests)).String()})
		return err
	}
	export := func(ctx context.Context) error {
		for _, err := range c.Paths(ctx, &api.ListPathsRequest{Details: true}) {
			if err != nil {
				return err
			}
		}
		return nil
	}
	measure(address, "quiet", 0, nil)
	measure(address, "1,000 callers of GetRoute", 1000, getRoute)
	measure(address, "16 exports", 16, export)
}

func measure(address, name string, callers int, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), span)
	defer cancel()
	var all sync.WaitGroup
	var answered, refused atomic.Int64
	for range callers {
		all.Go(func() {
			for ctx.Err() == nil {
				if call(ctx) == nil {
					answered.Add(1)
				} else {
					refused.Add(1)
				}
			}
		})
	}
	acks := make([][]time.Duration, vps)
	for vp := range vps {
		all.Go(func() {
			line := link.NewProber([]string{address}, link.New(nil, nil))
			holder, start := lease.NewHolder(route.VP(fmt.Sprint(vp)), probe.Process{Nonce: 1}, 0), time.Now()
			for time.Sleep(rand.N(probe.SyncEvery)); ctx.Err() == nil; time.Sleep(probe.SyncEvery) {
				req, asked := holder.Request(time.Since(start)), time.Now()
				_, _ = line.Sync(context.Background(), &req) // one that times out counts with its full second
				acks[vp] = append(acks[vp], time.Since(asked))
			}
		})
	}
	all.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(acks...)))
	at := func(percent int) time.Duration { return sorted[len(sorted)*percent/100].Round(100 * time.Microsecond) }
	fmt.Printf("%-26s ack median %v, p99 %v; %d answered, %d refused or cut short\n", name, at(50), at(99), answered.Load(), refused.Load())
}
