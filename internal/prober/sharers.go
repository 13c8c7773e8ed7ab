package prober

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
)

// handover is how long one prober's part of a shared budget lies idle before another has it: the time that the others
// take to notice, and the second in which its last packets still count.
const handover = 1500 * time.Millisecond

// sharers is what a prober knows of those that share its budget.
type sharers struct {
	// count is the most that there have been within handover, as last at counted. Before from it sends nothing.
	count         int
	counted, from lease.Mono
}

// SetSharers says how many probers share the budget now, this one included. It must be called several times a second, if at all.
func (c *Core) SetSharers(now lease.Mono, n int) {
	s := &c.sharers
	if s.count == 0 && n > 1 {
		s.from = now + handover
	}
	if n >= s.count {
		s.count, s.counted = n, now
	} else if now-s.counted >= handover {
		s.count, s.counted = s.count-1, now // one at a time, since they may have left at different times
	}
	c.holder.Divide(s.count)
}
