package routeset

import (
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// regrowth is a Refreeze in two steps. The tree is built between them, from a copy, so a set need not be held for that.
type regrowth struct {
	began route.Time
	// from is the overlay as it was then, and changed holds the paths that have been Put since.
	from    overlay
	changed *roaring.Bitmap
	tree    func() *Tree
}

// StartRefreeze begins to fold the overlay into a new tree, unless that is under way or it is empty. It then returns a function that
// does the work, and may run while the set changes. Nothing depends on whether it is called.
func (s *Set) StartRefreeze(now route.Time) (build func()) {
	if s.regrowth != nil || s.overlaid.IsEmpty() {
		return nil
	}
	s.regrow(now, overlay{nodes: slices.Clone(s.overlay.nodes), paths: slices.Clone(s.overlay.paths), byDest: s.overlay.byDest.Clone()}, roaring.New())
	s.saved.stale = true
	tree := s.regrowth.tree
	return func() { tree() }
}

func (s *Set) regrow(began route.Time, from overlay, changed *roaring.Bitmap) {
	old, hops := s.tree, s.table.Hops()
	s.regrowth = &regrowth{began, from, changed, sync.OnceValue(func() *Tree {
		b, hidden := newDraft(0, 0), roaring.New()
		dests := make([]Dest, 0, from.byDest.Len())
		for d := range from.byDest.All() {
			dests = append(dests, d)
			if p, ok := old.Pos(d); ok {
				hidden.Add(uint32(p))
			}
		}
		b.addOverlay(&from, Bitmap(dests))
		b.addTree(old, hidden)
		return b.freeze(old.table, hops)
	})}
}

// FinishRefreeze puts the new tree in place, if StartRefreeze was called by some time. It waits for that to be built, or builds it.
func (s *Set) FinishRefreeze(startedBy route.Time) {
	g := s.regrowth
	if g == nil || g.began > startedBy {
		return
	}
	before := Set{table: s.table, tree: s.tree, overlay: s.overlay}
	s.plant(g.tree())
	var buf [route.MaxHops + 1]route.Addr
	for d := range Dests(g.changed) {
		r, _ := before.Route(d, buf[:0])
		s.reroute(d, r)
	}
}
