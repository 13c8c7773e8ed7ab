package routeset

import (
	"slices"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
)

// Refreeze folds the overlay into a new tree.
func (s *Set) Refreeze() {
	if !s.overlaid.IsEmpty() {
		s.rebuild(newDraft(0, 0))
	}
}

// Graft adds a pack's routes to the paths that have none, in a new tree.
// It returns the others, for the caller to weigh against the routes that they have.
func (s *Set) Graft(pack *routepack.Pack) (rest []routepack.Path) {
	all := make([]Dest, len(pack.Paths))
	for i, p := range pack.Paths {
		all[i] = s.table.AddDest(p.Dest)
	}
	s.stamps.reserve(slices.Values(all))
	fresh, dests := make([]routepack.Path, 0, len(all)), make([]Dest, 0, len(all))
	for i, p := range pack.Paths {
		d := all[i]
		if s.stamps.get(d).measured() != 0 {
			rest = append(rest, p)
			continue
		}
		s.setStamp(d, newStamp(p.At, max(p.At, s.stamps.get(d).checked()), ImportSource(pack.OwnFlow)))
		fresh, dests = append(fresh, p), append(dests, d)
	}
	if len(fresh) == 0 {
		return rest
	}
	b := newDraft(len(pack.Nodes), len(fresh))
	nodes := make([]Node, len(pack.Nodes))
	for i := 1; i < len(nodes); i++ {
		nodes[i] = b.child(nodes[pack.Nodes[i].Parent], s.table.AddHop(pack.Nodes[i].Hop))
	}
	for i, p := range fresh {
		b.paths = append(b.paths, draftPath{dests[i], nodes[p.Leaf], EndingOf(p.Stop, p.Code, p.Stop == route.Reached && p.AtDest)})
	}
	added := Bitmap(dests)
	s.tracked.Or(added)
	s.unrouted.AndNot(added)
	s.saved.allStamps = true
	s.rebuild(b)
	return rest
}

// rebuild adds the current routes to a draft, and makes that the tree.
func (s *Set) rebuild(b *draft) {
	b.addOverlay(&s.overlay, s.overlaid)
	b.addTree(s.tree, s.hidden)
	s.plant(b.freeze(s.table, s.table.Hops()))
}

func (s *Set) plant(t *Tree) {
	s.tree, s.overlay, s.regrowth = t, overlay{}, nil
	s.overlaid.Clear()
	s.hidden.Clear()
	s.tracked.RunOptimize()
	s.saved.newTree, s.saved.stale = true, true
}
