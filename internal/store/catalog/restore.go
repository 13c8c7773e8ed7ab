package catalog

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// idEvery turns the time of a restore into an event's ID. It keeps those within their 40 bits until the year 2318.
	idEvery = 10 * time.Millisecond
	// leastLeap passes the IDs that a lost cluster gave out after its backup. There is room for a thousand leaps.
	leastLeap, leapSpread = 1 << 24, 1 << 30
)

// Opening returns the first entry of a pool, given the cluster's time, this server's, and the Entry's Restore.
func Opening(now, wall route.Time, restore uint64) *Entry {
	if restore == 0 {
		return &Entry{Now: now}
	}
	// A cluster's id is random, but for its lowest bit.
	return &Entry{Now: now, Restore: restore, Leap: event.ID(leastLeap + restore>>1%leapSpread), ClockAhead: now.Sub(wall) > time.Second}
}

// noteRestore moves the IDs past those of the lost cluster, and of every other restore of its backup. Each gave out fewer than one
// in each idEvery, so the time will do. But a clock that is ahead goes on from the backup's at each restore, and then only chance can part them.
func (s *State) noteRestore(e *Entry) {
	next, last := event.ID(s.now.Sub(0)/idEvery), s.events.LastID()
	if e.ClockAhead || next <= last {
		next = max(next, last) + e.Leap
	}
	s.events.SkipTo(next)
	s.restore, s.inherited = e.Restore, s.events.LastID()
}

// RestoredBy returns when the cluster began from a backup, or zero. It is later than that if the IDs had to leap by chance.
func (s *State) RestoredBy() route.Time {
	return route.Time(s.inherited) * route.Time(0).Add(idEvery)
}
