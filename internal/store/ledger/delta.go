package ledger

import (
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/routeset"
)

// Delta brings a reader's copy of an account up to date.
type Delta struct {
	// Reset tells the reader to forget its copy first.
	Reset bool
	// Paths holds the paths that now have each state, or nil if there are none to tell of.
	// Paths[None] left the account. The caller owns the bitmaps.
	Paths [States]*roaring.Bitmap
}

// Since returns what a reader that has seen a version lacks. If the account is small,
// or no longer remembers that far back, that is all of it.
func (a *Account) Since(version uint64) Delta {
	var delta Delta
	if a.Version <= version {
		return delta
	}
	if delta.Reset = a.books == nil || version == 0 || version < a.books.trail.floor; delta.Reset {
		for s, n := range a.Counts() {
			if n > 0 {
				delta.Paths[s] = a.In(State(s))
			}
		}
		return delta
	}
	moved := a.books.trail.since(version)
	for s, n := range a.Counts() {
		if n > 0 && moved.Intersects(a.Paths(State(s))) {
			delta.Paths[s] = roaring.And(moved, a.Paths(State(s)))
			moved.AndNot(delta.Paths[s])
		}
	}
	if !moved.IsEmpty() {
		delta.Paths[None] = moved
	}
	return delta
}

// trail remembers which paths moved lately. It is only a short cut, and is not stored.
type trail struct {
	floor uint64 // every move after this version is here
	dests []routeset.Dest
	steps []step
}

type step struct {
	version uint64
	start   int // in dests
}

// longestTrail is some ten seconds of a vantage point's probes. A reader that is further behind, or a larger move,
// costs about as much as the whole account, which has a bit for each path where the trail has four bytes.
const longestTrail = 4096

// record keeps no more than the account's size, past which sending it whole is as cheap.
func (t *trail) record(moved *roaring.Bitmap, version uint64, size int) {
	n, limit := int(moved.GetCardinality()), min(size, longestTrail)
	if n > limit {
		*t = trail{floor: version}
		return
	}
	if len(t.dests)+n > limit {
		t.forget(sort.Search(len(t.steps), func(i int) bool { return len(t.dests)-t.steps[i].start+n <= limit/2 }))
	}
	t.steps = append(t.steps, step{version, len(t.dests)})
	t.dests = slices.AppendSeq(t.dests, routeset.Dests(moved))
}

// forget drops the first n steps.
func (t *trail) forget(n int) {
	start := t.start(n)
	t.floor = t.steps[n-1].version
	t.dests, t.steps = slices.Delete(t.dests, 0, start), slices.Delete(t.steps, 0, n)
	for i := range t.steps {
		t.steps[i].start -= start
	}
}

func (t *trail) start(step int) int {
	if step == len(t.steps) {
		return len(t.dests)
	}
	return t.steps[step].start
}

func (t *trail) since(version uint64) *roaring.Bitmap {
	first := sort.Search(len(t.steps), func(i int) bool { return t.steps[i].version > version })
	return routeset.Bitmap(t.dests[t.start(first):])
}
