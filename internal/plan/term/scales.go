package term

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/store/event"
)

// The times by which several parts judge.
const (
	// EarlySign is how long before its first sighting a change may have begun.
	EarlySign = cause.EarlySign
	// Converging is the longest that routers take to agree.
	Converging = 40 * time.Second
	// Pursuit is how long an event's paths are searched for. After that what is left is verified at leisure.
	Pursuit = 3 * time.Minute
	// Remembered is how long an undone event is kept in mind for the return of paths that were never seen on its detours.
	Remembered = 2 * Pursuit
	// SettleAfter is the longest that an event stays open.
	SettleAfter = event.SettleAfter
	// LeastGap is longer than a failover, and short enough that the changes before it still count for a site found after it.
	LeastGap = 4 * time.Second
	// DoubtPatience leaves an event time to claim a doubted path before it is probed by itself.
	DoubtPatience = 6 * time.Second
	// MendedBy is how long after an undo a route may still be broken for routers converging. An outage should not wait for the slowest.
	MendedBy = 15 * time.Second
	// VouchLife is how long one trace speaks for the checks that find paths at a site again.
	VouchLife = 8 * time.Second
)

const (
	// ManyPaths in one shard make a hop a busy one. That shard may hold most of its cell.
	ManyPaths = 3000
	// RollDraw is the most samples that a shard takes of one cell: enough to show a rate of a third, if it alone has the cell.
	RollDraw = 14
)
