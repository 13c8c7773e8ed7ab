package sim

import (
	"slices"
	"sync"
	"time"
)

// outbox holds replies until their round trip is over, filed by the tick in which they fall due.
type outbox struct {
	mu    sync.Mutex
	ticks map[int64][]datagram
}

func tickOf(t time.Time) int64 { return t.UnixNano() / int64(tick) }

func (o *outbox) add(d datagram) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ticks[tickOf(d.at)] = append(o.ticks[tickOf(d.at)], d)
}

// due removes and returns the replies of the ticks that have passed, earliest tick first.
func (o *outbox) due(now time.Time) (due []datagram) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var passed []int64
	for t := range o.ticks {
		if t < tickOf(now) {
			passed = append(passed, t)
		}
	}
	slices.Sort(passed)
	for _, t := range passed {
		due = append(due, o.ticks[t]...)
		delete(o.ticks, t)
	}
	return due
}
