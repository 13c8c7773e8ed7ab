// Package admit orders a server's work when it is short of cores. Go has no priorities, so the order is kept at the door.
// Raft and the probers' calls never wait there. Short reads are let in as fast as the cores can take them, other reads
// only while there is more room than that, and imports and exports get what is left.
package admit

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"changewatch.dev/changewatch/internal/replica/growing"
)

const (
	sampleEvery = 20 * time.Millisecond
	// The wait is the upper quartile of so many samples, so a burst that passes by itself does not count.
	// The median stays low on cores that are full, since the system favours a thread that has slept.
	samples     = 15
	adjustEvery = 100 * time.Millisecond

	// Each kind of work is held back while the wait for a core is longer than its tolerance.
	shortTolerance = 12 * time.Millisecond
	longTolerance  = 6 * time.Millisecond
	bulkTolerance  = 4 * time.Millisecond
	// Reads get leniency times their tolerance, except for hinderedFor after probing has suffered. Full cores are no harm by themselves.
	leniency    = 4
	hinderedFor = 2 * time.Second
	// slowSync is longer than any distance accounts for.
	slowSync = 500 * time.Millisecond
)

// Door is one server's. It holds nothing back for want of cores until Run is called.
type Door struct {
	wait atomic.Int64
	// hindered counts down the adjustments that are left of hinderedFor.
	hindered             atomic.Int64
	short, long, imports *lane
	plain, brief         *rate.Limiter
	// importing has a seat for each shard.
	importing growing.List[chan struct{}]
}

// New returns the Door of a server in a cluster of so many shards.
func New(shards int) *Door {
	d := &Door{short: newLane(2, widest, readQueueFor), long: newLane(1, widest, readQueueFor)}
	d.plain, d.brief = allowance(plainRate), allowance(briefRate)
	d.imports = newLane(1, float64(max(1, runtime.GOMAXPROCS(0)*3/4)), importQueueFor)
	for range shards {
		d.AddShard()
	}
	return d
}

// AddShard allows for one more. Calls must not overlap.
func (d *Door) AddShard() { d.importing.Add(make(chan struct{}, 1)) }

// Wait returns how long work that is ready to run has lately waited for a core, in Go's queues and the system's.
// It grows with load, and not with distance or a slow disk.
func (d *Door) Wait() time.Duration { return time.Duration(d.wait.Load()) }

// Run measures that until ctx ends.
func (d *Door) Run(ctx context.Context) {
	var waits [samples]time.Duration
	for i, adjusted := 0, time.Now(); ctx.Err() == nil; i++ {
		due := time.Now().Add(sampleEvery)
		time.Sleep(sampleEvery)
		runtime.Gosched() // a timer's goroutine jumps the queue
		if waits[i%samples] = time.Since(due); time.Since(adjusted) >= adjustEvery {
			adjusted = time.Now()
			d.adjust(slices.Sorted(slices.Values(waits[:]))[samples*3/4])
		}
	}
}

// Synced notes how long a prober's call took, and whether the planner has left it without orders.
func (d *Door) Synced(took time.Duration, unplanned bool) {
	if took > slowSync || unplanned {
		d.hindered.Store(int64(hinderedFor / adjustEvery))
	}
}

func (d *Door) adjust(wait time.Duration) {
	d.wait.Store(int64(wait))
	d.imports.adjust(wait > bulkTolerance)
	if d.hindered.Add(-1) < 0 {
		wait /= leniency
	}
	d.short.adjust(wait > shortTolerance)
	d.long.adjust(wait > longTolerance)
}

// giveWay waits while the server has no core to spare, for some time at most.
func (d *Door) giveWay(most time.Duration) {
	for end := time.Now().Add(most); d.Wait() > bulkTolerance && time.Now().Before(end); {
		time.Sleep(min(adjustEvery, time.Until(end)))
	}
}
