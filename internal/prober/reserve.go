package prober

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
)

const (
	// reserveSeconds of the budget outlast a lease.
	reserveSeconds = 8
	// One in reserveEvery of the watch's orders is set aside, until the reserve is full.
	reserveEvery = 8
)

// reserve holds orders of the watch for a time without a planner. Each is still carried out only once.
type reserve struct {
	orders  queue[probe.Order]
	offered int
	// list is the SyncReply.List under which they were given.
	list uint64

	// planned is when a planner was last known to be at work. It has given some orders since counted.
	planned, counted lease.Mono
	given            int
	// The planner's own pace is kept, since it has booked that against the cap on each router.
	gap time.Duration
	due lease.Mono
}

// hear takes in what a reply says of the planner.
func (r *reserve) hear(now lease.Mono, reply *probe.SyncReply) {
	if reply.List != r.list {
		r.orders, r.list = queue[probe.Order]{}, reply.List
	}
	if reply.Unplanned {
		return
	}
	switch span := now - r.counted; {
	case now-r.planned > probe.UnplannedAfter:
		r.counted, r.given = now, 0
	case span >= 2*time.Second:
		r.gap, r.counted, r.given = span/time.Duration(max(r.given, 1)), now, 0
	}
	r.planned = now
}

// keeps reports whether it has taken an order.
func (r *reserve) keeps(o probe.Order, budget int) bool {
	if o.Purpose != probe.Watch {
		return false
	}
	if r.given++; o.Turn || r.list == 0 || r.orders.len() >= reserveSeconds*budget {
		return false
	}
	if r.offered++; r.offered%reserveEvery != 0 {
		return false
	}
	r.orders.push(o)
	return true
}

// next returns an order if there is no planner, and one is due.
func (r *reserve) next(now lease.Mono, step time.Duration) (o probe.Order, ok bool) {
	if r.orders.len() == 0 || r.gap == 0 || now-r.planned <= probe.UnplannedAfter || now < r.due {
		return o, false
	}
	r.due = max(r.due, now-step) + r.gap
	return r.orders.pop(), true
}
