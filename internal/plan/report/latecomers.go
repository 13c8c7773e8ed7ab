package report

import (
	"iter"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A route may be stored after its site was gathered, though it was measured before the site moved: an import, or a trace
// that waited in a spool. Its path joins the site then, and is inferred and probed like the others.

// imports is what the planner has read of a vantage point's imports, which bring it no findings.
type imports struct {
	// count is the shard's at that time.
	count uint64
	read  route.Time
}

// ReadImports spaces its readings, since a large import comes in many entries.
func (p *Books) ReadImports(now route.Time, v *scene.Vantage) {
	seen := &p.desks[v.Index].imports
	if seen.count == v.Imports() {
		return
	}
	// A path that has been removed starts afresh if it is added again.
	v.ForgetDetours(func(d routeset.Dest, _ scene.Former) bool {
		measured, _ := v.Routes.Times(d)
		return measured == 0
	})
	if now.Sub(seen.read) < time.Second {
		return
	}
	*seen = imports{v.Imports(), now}
	for _, a := range p.AccountsAt(v) { // their last paths may have been removed, or added again
		if !a.reported.IsEmpty() {
			a.e.Retell()
		}
	}
	for _, e := range p.scene.Ended() {
		e.NoteImportedDetours(v)
	}
}

// takeLatecomers finds and places as many as there is time for. An import can bring millions.
func (e *Report) takeLatecomers(batch, last bool) {
	if e.written.leads == len(e.Leads) && !last {
		for a := range e.inTurn(&e.searchTurn, e.p.Stint()) {
			if a.searched != a.desk.imports.read {
				a.searched = a.desk.imports.read
				a.findImported()
				e.p.Pause()
			}
		}
	}
	for i := 0; batch && i < len(e.accounts); i++ {
		e.accounts[i].unplaced.Or(&e.accounts[i].latecomers)
	}
	hasTime := e.p.Stint()
	for a := range e.inTurn(&e.placeTurn, hasTime) {
		if a.unplaced.IsEmpty() {
			continue
		}
		waited := !roaring.AndNot(&a.unplaced, &a.latecomers).IsEmpty()
		if e.estimator.Place(a, &a.unplaced, hasTime); waited {
			a.touch()
		}
	}
}

// inTurn yields the accounts while there is time. The one that finds none is the first to be yielded next time.
func (e *Report) inTurn(turn *int, hasTime func() bool) iter.Seq[*Account] {
	return func(yield func(*Account) bool) {
		for range e.accounts {
			if !hasTime() || !yield(e.accounts[*turn]) {
				return
			}
			*turn = (*turn + 1) % len(e.accounts)
		}
		*turn = 0
	}
}

// findImported adds the paths that imports have brought to the event's sites to the latecomers.
func (a *Account) findImported() {
	p, paths := a.e.p, a.unlisted()
	for _, q := range a.e.Sites() {
		switch {
		case !a.e.estimator.Gathered(q, a.v): // it will take all its paths when it is
		case !q.Cell.Wide():
			p.Worked(uint64(len(q.Dests())))
			for _, d := range q.Dests() {
				if a.v.Crosses(d, q.Cell.Hop) && q.Cell.Admits(a.v.Name, p.Table.Addr(d), p.Atlas.Class(d).Origin) {
					paths.Add(uint32(d))
				}
			}
		case q.Cell.Only == "" || q.Cell.Only == a.v.Name:
			through := a.v.Routes.Through(q.Cell.Hop)
			paths.Or(through)
			p.Worked(through.GetCardinality()/8 + 10)
		}
	}
	paths.AndNot(&a.covered)
	a.covered.Or(paths)
	a.latecomers.Or(paths)
}

// Admit answers for a path that has been traced through a site's hop.
func (a *Account) Admit(d routeset.Dest, hop route.Addr) {
	if a.covered.CheckedAdd(uint32(d)) {
		a.latecomers.Add(uint32(d))
		if l := a.e.Ledger(); l != nil && !a.e.p.State.Before(l, a.v.VantagePoint, d).Crosses(hop) {
			a.unjudged.Add(uint32(d))
		}
	}
}
