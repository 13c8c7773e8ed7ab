// Package heap suits Go's memory management to a process that holds gigabytes of routes and reads them at random.
package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const lookEvery = 50 * time.Millisecond

// TuneCollector keeps the heap near what is live, until ctx ends. Go's own rule would double gigabytes of routes, which hold
// no pointers and so cost little to collect more often. A fixed limit would have to guess the size of the cluster.
//
// It starts each collection itself, with the runtime's own goal further off. The runtime starts one so late
// that every goroutine which allocates must stop and help.
func TuneCollector(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/user:cpu-seconds"},
	}
	var past history
	for {
		metrics.Read(samples)
		live, held := max(samples[0].Value.Uint64(), 1), samples[1].Value.Uint64()
		past.note(totals{float64(samples[2].Value.Uint64()), float64(samples[3].Value.Uint64()), samples[4].Value.Float64(), samples[5].Value.Float64()})
		room := past.room(live)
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
