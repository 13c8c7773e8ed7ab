package report

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// stays are an account's paths that are believed to have stayed, by what their own checks have shown.
type stays struct {
	// missed have once given no usable reply, and mute twice, or can give none.
	missed, mute roaring.Bitmap
	// inPlace have passed all their checks. batches says when.
	inPlace roaring.Bitmap
	batches []batch
	// untold is the time of the first result that the ledger has not had, or zero.
	untold route.Time
	// stalled is the account's answer of that name, as of the last writing.
	stalled bool
}

// NoteSweep takes in that one of them has been looked at. What that showed goes to the ledger with the next batch.
func (a *Account) NoteSweep(now route.Time) { a.stays.touch(now) }

// NoteInPlace takes in that a path has passed its last check, at a time.
func (a *Account) NoteInPlace(d routeset.Dest, at route.Time) {
	a.stays.mute.Remove(uint32(d))
	a.stays.inPlace.Add(uint32(d))
	a.stays.batchAt(at).Add(uint32(d))
}

// IsInPlace reports whether one has.
func (a *Account) IsInPlace(d routeset.Dest) bool { return a.stays.inPlace.Contains(uint32(d)) }

// NoteMissed takes in a check that gave no usable reply.
func (a *Account) NoteMissed(d routeset.Dest) {
	if a.stays.inPlace.Remove(uint32(d)); !a.stays.missed.CheckedAdd(uint32(d)) {
		a.NoteMute(d)
	}
}

// NoteMute takes in that no check of a path can give one.
func (a *Account) NoteMute(d routeset.Dest) { a.stays.mute.Add(uint32(d)) }

// NoteUnjudged takes in that no check can say whether a path has stayed.
func (a *Account) NoteUnjudged(d routeset.Dest) { a.unjudged.Add(uint32(d)) }

// batch holds paths that were found in place by a time.
type batch struct {
	by    route.Time
	paths *roaring.Bitmap
}

// sweepBatch is how long results are gathered before the ledger is written.
const sweepBatch = 2 * time.Second

// unswept returns the move for paths that nothing suspects, and that wait for a reason.
func (a *Account) unswept(paths *roaring.Bitmap, reason ledger.State) shard.Move {
	return shard.Move{VP: a.v.Name, To: reason, Paths: paths, Unsuspected: true}
}

// stayMoves appends the moves for the paths that are believed to have stayed, and has them swept with some stalled ones.
func (a *Account) stayMoves(moves []shard.Move, paths, stalled *roaring.Bitmap) []shard.Move {
	s, l := &a.stays, a.e.Ledger()
	held, unsuspected := l.Account(a.v.VantagePoint), l.Unsuspected(a.v.VantagePoint)
	open := roaring.AndNot(paths, roaring.Or(&s.inPlace, &s.mute))
	a.e.seeker.Sweep(a, roaring.Or(open, stalled))
	reason := ledger.Budget
	if a.v.Offline() {
		reason = ledger.Offline
	}
	for _, m := range [...]shard.Move{
		{VP: a.v.Name, To: ledger.InferredUnchanged, Paths: roaring.And(paths, &s.inPlace)},
		a.unswept(roaring.And(paths, &s.mute), ledger.NoAnswer),
		a.unswept(open, reason),
	} {
		told := held.Paths(m.To)
		if m.Unsuspected {
			told = roaring.And(told, unsuspected)
		}
		if m.Paths = roaring.AndNot(m.Paths, told); !m.Paths.IsEmpty() {
			moves = append(moves, m)
		}
	}
	return moves
}

// lateStays appends the move that takes back what was found too near the round's end. Those paths may only have come back.
func (a *Account) lateStays(moves []shard.Move) []shard.Move {
	var away route.Time
	for _, q := range a.e.Sites() {
		away = max(away, q.SeenAway())
	}
	late := roaring.New()
	for _, b := range a.stays.batches {
		if b.by > min(away, a.e.Closed).Add(-term.Converging) {
			late.Or(b.paths)
		}
	}
	late.And(&a.stays.inPlace)
	if late.AndNot(&a.reported); late.IsEmpty() {
		return moves
	}
	return append(moves, a.unswept(late, ledger.Budget))
}

// batchAt returns the batch for paths that are found in place at a time.
func (s *stays) batchAt(at route.Time) *roaring.Bitmap {
	if n := len(s.batches); n == 0 || s.batches[n-1].by < at {
		s.batches = append(s.batches, batch{at.Add(sweepBatch), roaring.New()})
	}
	return s.batches[len(s.batches)-1].paths
}

// recall takes over the paths that earlier leaders had found in place.
func (s *stays) recall(held *ledger.Account, start route.Time) {
	s.inPlace.Or(held.Paths(ledger.InferredUnchanged))
	s.batchAt(start).Or(&s.inPlace)
}

func (s *stays) touch(now route.Time) {
	if s.untold == 0 {
		s.untold = now
	}
}
