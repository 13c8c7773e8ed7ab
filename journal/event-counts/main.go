// Event-counts runs small clusters in one process, reads about an event at every server, and prints what that cost each.
// Apply count.patch first, and gathered.patch too for the other design.
package main

import (
	"context"
	"expvar"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

const (
	readsEach = 50 // a second, at each server
	seconds   = 10
)

// run stands in for a test.
type run struct{ cleanups []func() }

func (r *run) Cleanup(f func())                  { r.cleanups = append(r.cleanups, f) }
func (r *run) Fatalf(format string, args ...any) { log.Fatalf(format, args...) }

func (r *run) TempDir() string {
	dir, err := os.MkdirTemp("", "event-counts")
	if err != nil {
		log.Fatal(err)
	}
	r.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func main() {
	for _, servers := range []int{3, 6, 12} {
		r := &run{}
		measure(r, servers)
		for _, f := range slices.Backward(r.cleanups) {
			f()
		}
	}
}

func measure(r *run, servers int) {
	c, ctx := servertest.Start(r, servers, server.Config{Shards: 4 * servers, Replicas: 3, Budget: 20}), context.Background()
	var vps []route.VP
	for i := range 4 * servers {
		vps = append(vps, route.VP(fmt.Sprint("vp", i)))
	}
	c.Probe(vps...).WestDown.Store(true)
	var id uint64
	servertest.Await(r, "an event", func() bool {
		list, _ := c.Client.ListEvents(ctx, &api.ListEventsRequest{})
		for _, e := range list.GetEvents() {
			id = e.GetId()
		}
		return id != 0
	})
	calls := expvar.Get("calls").(*expvar.Map).Init()
	var readers sync.WaitGroup
	var mu sync.Mutex
	var took, ages []time.Duration
	start := time.Now()
	for _, address := range c.Addresses {
		client := c.Dial(address)
		for i := range readsEach * seconds {
			readers.Go(func() {
				time.Sleep(time.Duration(i) * time.Second / readsEach)
				asked := time.Now()
				res, err := client.GetEvent(ctx, &api.GetEventRequest{Id: id})
				if err != nil {
					log.Fatal(err)
				}
				mu.Lock()
				defer mu.Unlock()
				took, ages = append(took, time.Since(asked)), append(ages, time.Since(res.GetAsOf().AsTime()))
			})
		}
	}
	readers.Wait()
	slices.Sort(took)
	slices.Sort(ages)
	fmt.Printf("%d servers: read p50 %v, p99 %v; age p50 %v, p99 %v; a second, in all:", servers,
		took[len(took)/2], took[len(took)*99/100], ages[len(ages)/2], ages[len(ages)*99/100])
	calls.Do(func(kv expvar.KeyValue) {
		fmt.Printf(" %s %.0f;", kv.Key, float64(kv.Value.(*expvar.Int).Value())/time.Since(start).Seconds())
	})
	fmt.Println()
}
