package report

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// list appends a move, for those of its paths that have no state.
func (a *Account) list(moves []shard.Move, m shard.Move) []shard.Move {
	if m.Paths.IsEmpty() {
		return moves
	}
	m.Paths.AndNot(&a.reported)
	m.Paths.AndNot(a.e.Ledger().Account(a.v.VantagePoint).In())
	return append(moves, m)
}

// write appends the moves that are due. Proofs and latecomers wait for a batch, and nothing waits for the last time.
func (a *Account) write(now route.Time, moves []shard.Move, batch, last bool) []shard.Move {
	if !a.latecomers.IsEmpty() && batch {
		moves = a.list(moves, shard.Move{VP: a.v.Name, To: ledger.Superseded, Paths: roaring.And(&a.latecomers, &a.unjudged)})
		moves = a.list(moves, a.unswept(roaring.AndNot(&a.latecomers, &a.unjudged), ledger.Budget))
		a.latecomers.Clear()
		a.stays.touch(now)
	}
	if untold := a.stays.untold; untold != 0 && (last || now.Sub(untold) >= sweepBatch) {
		a.stale, a.stays.untold = true, 0
	}
	if stalled := a.stalled(now); stalled != a.stays.stalled {
		a.stays.stalled = stalled
		a.touch()
	}
	judged := !slices.ContainsFunc(a.estimates, func(t *Estimate) bool { return !t.Assessed })
	rewrite := (a.stale || a.mayRecant(now) || a.mayClear(now)) && (judged || last)
	if len(a.proofs) > 0 && (batch || rewrite) {
		moves = a.proofMoves(moves)
	}
	if last {
		moves = a.list(moves, shard.Move{VP: a.v.Name, To: ledger.Pending, Paths: a.unlisted()})
	}
	if rewrite {
		moves = a.moves(now, moves)
		a.e.p.Pause()
	}
	if last && !a.e.Status.Live() {
		moves = a.lateStays(moves)
	}
	return moves
}

// moves appends what makes the ledger agree with the parts. A path that none of them has keeps its state.
func (a *Account) moves(now route.Time, moves []shard.Move) []shard.Move {
	a.stale = false
	held := a.e.Ledger().Account(a.v.VantagePoint)
	moved, unsure, mute := roaring.AndNot(&a.reported, &a.covered), a.orphans.waiting.Clone(), a.orphans.mute.Clone()
	moved.Or(&a.inherited)
	unsure.Or(roaring.AndNot(&a.unplaced, &a.unjudged))
	for _, part := range a.estimates {
		if !part.Assessed {
			unsure.Or(routeset.Bitmap(part.Dests))
		}
		moved.Or(&part.Moved)
		unsure.Or(&part.Unsure)
		mute.Or(&part.Mute)
	}
	a.heedRouters(moved, unsure)
	moved.AndNot(held.Paths(ledger.Unchanged)) // only a path's own probe takes back what one has shown
	a.keep(now, moved)
	a.cede()
	taken := roaring.Or(a.takenElsewhere(moved, mute), &a.ceded)
	taken.Or(inEither(&a.others, moved, unsure))
	moved.AndNot(taken)
	unsuspected := a.e.Ledger().Unsuspected(a.v.VantagePoint)
	rest := roaring.AndNot(roaring.Or(&a.covered, unsuspected), &a.shown)
	give := func(paths *roaring.Bitmap, to ledger.State) {
		if paths = roaring.And(paths, rest); paths.IsEmpty() {
			return
		}
		rest.AndNot(paths)
		if paths.AndNot(without(held.Paths(to), unsuspected)); !paths.IsEmpty() {
			moves = append(moves, shard.Move{VP: a.v.Name, To: to, Paths: paths})
		}
	}
	a.withhold(moved, held)
	unsure.Or(&a.withheld)
	for i := 0; i < len(a.estimates) && !a.withheld.IsEmpty(); i++ {
		mute.Or(roaring.And(&a.withheld, &a.estimates[i].Silenced))
	}
	give(without(moved, &a.withheld), ledger.InferredChanged)
	rest.AndNot(held.Paths(ledger.Unchanged))
	give(a.e.p.spend.Barred(), ledger.Excluded)
	give(roaring.AndNot(rest, a.v.Routes.Tracked()), ledger.Excluded)
	give(taken, ledger.Superseded)
	give(mute, ledger.NoAnswer)
	doubted := roaring.AndNot(held.In(ledger.Budget, ledger.NoAnswer, ledger.Offline), unsuspected)
	heldBack := a.holdBack(now, roaring.AndNot(roaring.And(rest, doubted), unsure))
	unsure.Or(heldBack)
	stalled := roaring.New()
	if a.stays.stalled {
		give(roaring.Or(roaring.And(unsure, &a.stays.inPlace), roaring.And(heldBack, &a.unjudged)), ledger.Superseded)
		give(roaring.And(unsure, &a.stays.mute), ledger.NoAnswer)
		stalled = roaring.And(unsure, rest)
	}
	if a.v.Offline() {
		give(unsure, ledger.Offline)
	}
	give(unsure, ledger.Budget)
	give(&a.unjudged, ledger.Superseded)
	moves = a.stayMoves(moves, rest, stalled)
	moved.Or(&a.shown)
	a.report(moved)
	a.e.p.Worked(a.covered.GetCardinality()/64 + 100)
	return moves
}

// without is roaring.AndNot for a caller that only reads the result. Most sets of exceptions are empty, and spare it a copy.
func without(paths, exceptions *roaring.Bitmap) *roaring.Bitmap {
	if exceptions.IsEmpty() {
		return paths
	}
	return roaring.AndNot(paths, exceptions)
}

// inEither returns those of a few paths that are in either of two large sets.
func inEither(few, a, b *roaring.Bitmap) *roaring.Bitmap {
	paths := roaring.And(few, a)
	paths.Or(roaring.And(few, b))
	return paths
}

// takenElsewhere picks those of the moved and the mute paths that gave no usable reply, and have been traced onto another event's detour, away from all sites.
// No reply of theirs can tell of this event, so waiting for one would keep a true route from ever being current.
func (a *Account) takenElsewhere(moved, mute *roaring.Bitmap) *roaring.Bitmap {
	taken, silenced := roaring.New(), a.orphans.mute.Clone()
	for _, t := range a.estimates {
		silenced.Or(&t.Silenced)
	}
	silenced = inEither(silenced, moved, mute)
	silenced.AndNot(&a.shown)
	for d := range routeset.Dests(silenced) {
		if !slices.ContainsFunc(a.v.Formers(d), func(was scene.Former) bool { return was.By != a.e.Footprint && !was.By.Over() }) {
			continue
		}
		if r := a.v.Stored(d); !slices.ContainsFunc(a.estimates, func(t *Estimate) bool { return t.Site.Cell.Holds(r) }) {
			taken.Add(uint32(d))
		}
	}
	return taken
}
