package routeset

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routepack"
)

// Refreeze folds the overlay into a new tree.
func (s *Set) Refreeze() {
	if !s.overlaid.IsEmpty() {
		s.adopt(s.draft(0, 0))
	}
}

// Graft adds a pack's routes to the paths that have none, in a new tree.
// It returns the others, for the caller to weigh against the routes that they have.
func (s *Set) Graft(pack *routepack.Pack) (rest []routepack.Path) {
	var fresh []routepack.Path
	var dests []Dest
	for _, p := range pack.Paths {
		d := s.table.AddDest(p.Dest)
		if s.stamps.get(d) != (stamp{}) {
			rest = append(rest, p)
			continue
		}
		s.stamps.set(d, newStamp(p.At, p.At, ImportSource(pack.OwnFlow)))
		fresh, dests = append(fresh, p), append(dests, d)
	}
	if len(fresh) == 0 {
		return rest
	}
	b := s.draft(len(pack.Nodes), len(fresh))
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
	s.adopt(b)
	return rest
}

// draft copies the current routes, with room for more. The result depends on the tree and on the
// overlay's routes, but not on the order in which those came, so a restarted replica builds the same tree.
func (s *Set) draft(moreNodes, morePaths int) *draft {
	t := s.tree
	b := newDraft(t.Nodes()+len(s.overlay.nodes)/2+moreNodes, t.Paths()+len(s.overlay.byDest)+morePaths)
	for n := 1; n < t.Nodes(); n++ {
		b.child(t.parent[n], t.hop[n])
	}
	for p, d := range t.dest {
		if !s.hidden.Contains(uint32(p)) {
			b.paths = append(b.paths, draftPath{d, t.leaf[p], t.ending[p]})
		}
	}
	copied := make([]Node, len(s.overlay.nodes))
	var copyNode func(Node) Node
	copyNode = func(n Node) Node {
		if n != 0 && copied[n] == 0 {
			copied[n] = b.child(copyNode(s.overlay.nodes[n].parent), s.overlay.nodes[n].hop)
		}
		return copied[n]
	}
	for d := range Dests(s.overlaid) {
		p, _ := s.overlay.get(d)
		b.paths = append(b.paths, draftPath{d, copyNode(p.leaf), p.ending})
	}
	return b
}

func (s *Set) adopt(b *draft) {
	s.tree, s.overlay = b.freeze(s.table), overlay{}
	s.overlaid.Clear()
	s.hidden.Clear()
	s.tracked.RunOptimize()
	s.saved.stale = true
}
