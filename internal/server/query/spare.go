package query

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// mostNaps bounds the wait for a spare core, so that a stream still moves on a server that never has one.
const mostNaps = 4

// awaitSpareCore waits while every core is at work. Go has no priorities, and looks for
// what has come from the network only on a core that has nothing to do, or else every 10 ms.
func awaitSpareCore() {
	running := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
	for range mostNaps {
		if metrics.Read(running); running[0].Value.Uint64() < uint64(max(2, runtime.GOMAXPROCS(0))) {
			return
		}
		time.Sleep(time.Millisecond)
	}
}
