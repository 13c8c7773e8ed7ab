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

// A trace that draws no reply at all looks like a black hole, and like a router that has run out of replies.
// Its path may be reported, but is not shown as verified.

// NoteReplies takes in whether any of a trace's own probes was answered.
func (p *Books) NoteReplies(v *scene.Vantage, d routeset.Dest, t *route.Trace) {
	for i, hop := range t.Route.Hops {
		if hop.Answers() && (i >= len(t.Details) || !t.Details[i].Carried) {
			p.NoteAnswer(v, d)
			return
		}
	}
	p.desks[v.Index].unanswered.Add(uint32(d))
}

// NoteAnswer takes in a reply on a path, which lets the proofs through that have waited for one.
func (p *Books) NoteAnswer(v *scene.Vantage, d routeset.Dest) {
	if !p.desks[v.Index].unanswered.CheckedRemove(uint32(d)) {
		return
	}
	for _, a := range p.AccountsAt(v) {
		if a.IsShown(d) {
			a.Prove(d)
		}
	}
}

// proofMoves appends the moves for the proofs that the ledger has not had yet.
func (a *Account) proofMoves(moves []shard.Move) []shard.Move {
	paths := routeset.Bitmap(a.proofs)
	a.proofs = nil
	return append(moves, slices.DeleteFunc([]shard.Move{
		{VP: a.v.Name, To: ledger.Changed, Paths: roaring.AndNot(paths, &a.desk.unanswered)},
		{VP: a.v.Name, To: ledger.InferredChanged, Paths: roaring.And(paths, &a.desk.unanswered)},
	}, func(m shard.Move) bool { return m.Paths.IsEmpty() })...)
}

// Reconcile holds the paths that the event does not report against their own traces. One that has been traced off
// an emptied site since the round began has moved, whichever event or undo its change was given to.
func (a *Account) Reconcile() {
	e, p, l := a.e, a.e.p, a.e.Ledger()
	emptied := slices.DeleteFunc(slices.Clone(e.Sites()), func(q *scene.Site) bool {
		return !q.Cell.Wide() || !q.Empty() || q.First.Stayed != 0 || q.Implied
	})
	if l == nil || len(emptied) == 0 {
		return
	}
	paths := roaring.And(&a.covered, a.v.Routes.Overlay())
	paths.AndNot(&a.reported)
	for d := range routeset.Dests(paths) {
		if measured, _ := a.v.Routes.Times(d); measured < e.Began {
			continue
		}
		old, r := p.State.Before(l, a.v.VantagePoint, d), a.v.Stored(d)
		if p.Worked(20); r.Stop.Broken() == e.Cuts() && slices.ContainsFunc(emptied, func(q *scene.Site) bool {
			return q.Cell.Holds(old) && q.Cell.Left(old, r)
		}) {
			a.Prove(d)
		}
	}
}
