package lease

import (
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// slowBy is the time in which a slowed Clock loses one unit. A route must cease to be current within 10 s, and does after 9 of these.
const slowBy = 50

// Clock is one server's reading of the cluster clock. It looks at the wall clock once, at start. From then on it
// runs on the monotonic clock, and steps forward to any later time that it sees in a log. So it never steps back,
// from one leader to the next either. It is safe for concurrent use.
type Clock struct {
	course atomic.Pointer[course]
}

// course is how a Clock has run since a moment.
type course struct {
	since  Mono
	offset time.Duration
	slow   bool
}

func (c *course) offsetAt(now Mono) time.Duration {
	if c.slow && now > c.since {
		return c.offset - (now-c.since)/slowBy
	}
	return c.offset
}

// NewClock starts a clock from simultaneous readings of the wall and monotonic clocks.
func NewClock(wall route.Time, now Mono) *Clock {
	c := &Clock{}
	c.course.Store(&course{offset: wall.Sub(0) - now})
	return c
}

// Now returns the cluster's time.
func (c *Clock) Now(now Mono) route.Time {
	return route.Time(0).Add(now + c.course.Load().offsetAt(now))
}

// Witness makes sure that the clock has reached t, the time of a committed entry.
// The monotonic clock must be read after the entry is seen, or the cluster's clock would gain with each entry.
func (c *Clock) Witness(now Mono, t route.Time) {
	least := t.Sub(0) - now
	for old := c.course.Load(); old.offsetAt(now) < least && !c.course.CompareAndSwap(old, &course{now, least, old.slow}); {
		old = c.course.Load()
	}
}

// Slow says whether the clock runs slow from now on. That is its only way back, once it is ahead.
func (c *Clock) Slow(now Mono, slow bool) {
	for old := c.course.Load(); old.slow != slow && !c.course.CompareAndSwap(old, &course{now, old.offsetAt(now), slow}); {
		old = c.course.Load()
	}
}
