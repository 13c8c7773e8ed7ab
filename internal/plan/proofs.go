package plan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A trace that draws no reply at all looks like a black hole, and like a router that has run out of replies.
// Its path may be reported, but is not shown as verified.

// noteReplies takes in whether any of a trace's own probes was answered.
func (v *vantage) noteReplies(d routeset.Dest, t *route.Trace) {
	for i, hop := range t.Route.Hops {
		if hop.Answers() && (i >= len(t.Details) || !t.Details[i].Carried) {
			v.noteAnswer(d)
			return
		}
	}
	v.unanswered.Add(uint32(d))
}

// noteAnswer takes in a reply on a path, which lets the proofs through that have waited for one.
func (v *vantage) noteAnswer(d routeset.Dest) {
	if !v.unanswered.CheckedRemove(uint32(d)) {
		return
	}
	for _, a := range v.accounts {
		if a.shown.Contains(uint32(d)) {
			a.prove(d)
		}
	}
}

// proofMoves appends the moves for the proofs that the ledger has not had yet.
func (a *account) proofMoves(moves []shard.Move) []shard.Move {
	paths := routeset.Bitmap(a.proofs)
	a.proofs = nil
	return append(moves, slices.DeleteFunc([]shard.Move{
		{VP: a.v.Name, To: ledger.Changed, Paths: roaring.AndNot(paths, &a.v.unanswered)},
		{VP: a.v.Name, To: ledger.InferredChanged, Paths: roaring.And(paths, &a.v.unanswered)},
	}, func(m shard.Move) bool { return m.Paths.IsEmpty() })...)
}
