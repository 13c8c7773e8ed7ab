// Package heap suits Go's memory management to a process that holds gigabytes of routes and reads them at random.
package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const lookEvery = 125 * time.Millisecond

// TuneCollector keeps the heap near what is live, until ctx ends. Go's own rule would double gigabytes of routes, which hold
// no pointers and so cost little to collect more often. But calls are slow during each collection, so the garbage may come to
// a third more, or a sixth once that is 1.2 GiB. A fixed limit would have to guess the size of the cluster.
//
// It starts each collection itself, with the runtime's own goal further off. The runtime starts one so late
// that every goroutine which allocates must stop and help.
func TuneCollector(ctx context.Context) {
	const leastRoom, ampleRoom = 192 << 20, 1200 << 20
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for {
		metrics.Read(heap)
		live, held := max(heap[0].Value.Uint64(), 1), heap[1].Value.Uint64()
		room := max(leastRoom, live/6, min(live/3, ampleRoom))
		// The runtime may start at 70% of the way to its goal. If it has, a call here would run a second collection straight after.
		debug.SetGCPercent(int(min(400, 160*room/live+1)))
		if held > live+room && held < live+room*11/10 {
			runtime.GC()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(lookEvery):
		}
	}
}
