// Package term holds what all parts of a shard's planner share: the shard and its atlas, which they read, the decisions
// and the report to the pool, which they add to, and the count of their work.
package term

import (
	"cmp"
	"iter"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// Term is one leader's time in charge of a shard.
type Term struct {
	State *shard.State
	Table *routeset.Table
	Atlas *atlas.Atlas
	// DrawnPaths is the number of paths that the atlas was drawn from.
	DrawnPaths int
	Origins    *asn.Table
	Weights    *catalog.Weights
	Watchlist  *watchlist.List
	Passing    []route.Addr
	Start      route.Time
	// Shard is its number, and shards how many share each router's cap.
	Shard, Shards int
	Seed          uint64

	// Decisions are what the shard has yet to commit, and outbox what the pool has yet to hear.
	Decisions shard.Decisions
	Outbox    pool.Report
	// PoolHeard is when the pool last answered, and PoolAway says that the last report got no answer.
	PoolHeard route.Time
	PoolAway  bool

	// OnPause, if set, lets the shard apply more results.
	OnPause func() time.Duration

	pace           pace
	work, sliceEnd uint64
	// firstPause and lastPause are OnPause's times in this slice, or zero.
	firstPause, lastPause time.Duration
}

// Pause marks a point at which the shard may change.
func (t *Term) Pause() {
	if t.OnPause != nil {
		t.lastPause = t.OnPause()
		t.firstPause = cmp.Or(t.firstPause, t.lastPause)
	}
}

// Worked counts some paths and nodes as visited.
func (t *Term) Worked(n uint64) { t.work += n }

// Work returns how many have been.
func (t *Term) Work() uint64 { return t.work }

// BeginSlice begins the work of one round of decisions.
func (t *Term) BeginSlice() { t.sliceEnd, t.firstPause, t.lastPause = t.work+slice, 0, 0 }

// HasTime reports whether any of the slice is left.
func (t *Term) HasTime() bool { return t.work < t.sliceEnd && t.lastPause-t.firstPause < sliceTime }

// Stint returns a test like HasTime, for a job that must get on even when others have used up the slice.
func (t *Term) Stint() (hasTime func() bool) {
	end := t.work + leastStint
	return func() bool { return t.work < end || t.HasTime() }
}

// InTurn yields the indexes of n jobs that share the slice. If it runs out, the next job is the first to have the next slice.
func (t *Term) InTurn(turn *int, n int) iter.Seq[int] {
	return func(yield func(int) bool) {
		first, had := *turn, t.HasTime()
		if had {
			*turn = 0
		}
		for i := first; i < first+n && yield(i%n); i++ {
			if had && !t.HasTime() {
				had, *turn = false, i%n+1
			}
		}
	}
}

// Router returns the router that a hop is an address of.
func (t *Term) Router(hop route.Addr) routeset.HopID { return t.Atlas.Router(t.Atlas.ID(hop)) }

// Orders and the pool wait for a Decide. slice bounds its work, and sliceTime its time on a server that is short of cores.
const slice, sliceTime = 400_000, 40 * time.Millisecond

// leastStint is about a millisecond of work.
const leastStint = slice / 40
