package lease

import (
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Clock is one server's reading of the cluster clock. It looks at the wall clock once, at start. From then on it
// runs on the monotonic clock, and steps forward to any later time that it sees in a log. So it never steps back,
// from one leader to the next either, and setting the wall clock of a running server does nothing.
// It is safe for concurrent use.
type Clock struct {
	offset atomic.Int64
}

// NewClock starts a clock from simultaneous readings of the wall and monotonic clocks.
func NewClock(wall route.Time, now Mono) *Clock {
	c := &Clock{}
	c.offset.Store(int64(wall.Sub(0) - now))
	return c
}

// Now returns the cluster's time.
func (c *Clock) Now(now Mono) route.Time {
	return route.Time(0).Add(now + time.Duration(c.offset.Load()))
}

// Witness makes sure that the clock has reached t, the time of a committed entry.
// The monotonic clock must be read after the entry is seen, or the cluster's clock would gain with each entry.
func (c *Clock) Witness(now Mono, t route.Time) {
	least := int64(t.Sub(0) - now)
	for old := c.offset.Load(); old < least && !c.offset.CompareAndSwap(old, least); {
		old = c.offset.Load()
	}
}
