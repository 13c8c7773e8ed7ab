package routeset

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
)

// Border is a border.Place in the numbers of one table.
type Border struct {
	// sides is by HopID, and hops are those on the near side or the far one.
	sides []border.Side
	hops  []HopID
	// dests has the destinations on those two sides.
	dests map[border.Side][]Dest
}

// NewBorder sorts a table's Numbered hops and destinations by their side.
func NewBorder(p *border.Place, hops, dests []route.Addr) *Border {
	b := &Border{sides: make([]border.Side, len(hops)), dests: map[border.Side][]Dest{}}
	for id, hop := range hops {
		if b.sides[id] = p.SideOf(hop); b.sides[id] == border.Near || b.sides[id] == border.Far {
			b.hops = append(b.hops, HopID(id))
		}
	}
	for d, dest := range dests {
		if side := p.SideOfDest(dest); side == border.Near || side == border.Far {
			b.dests[side] = append(b.dests[side], Dest(d))
		}
	}
	return b
}

// sideUpTo returns the side of the last hop that has one, on the way to a node of a trie.
func (b *Border) sideUpTo(n Node, edgeOf func(Node) edge) border.Side {
	for n != 0 {
		e := edgeOf(n)
		if int(e.hop) < len(b.sides) && b.sides[e.hop] != border.NoSide {
			return b.sides[e.hop]
		}
		n = e.parent
	}
	return border.NoSide
}

// Passing returns the paths whose current route crosses a border, either way. The caller owns the result.
func (s *Set) Passing(b *Border) *roaring.Bitmap {
	t, o := s.tree, &s.overlay
	frozen, overlaid := t.edgeOf, o.edgeOf
	var nodes []Node
	var others []Dest
	for _, id := range b.hops {
		for _, n := range t.FindID(id) {
			if b.sides[id].Faces(b.sideUpTo(t.Parent(n), frozen)) {
				nodes = append(nodes, n)
			}
		}
		for n := o.byHop[id]; n != 0; n = o.nodes[n].sameHop {
			if b.sides[id].Faces(b.sideUpTo(o.nodes[n].parent, overlaid)) {
				others = o.below(n, others)
			}
		}
	}
	// The destination may be all that shows of its side.
	for side, dests := range b.dests {
		for _, d := range dests {
			last, stop := border.NoSide, route.Gap
			if p, found := o.get(d); found {
				last, stop = b.sideUpTo(p.leaf, overlaid), p.ending.Stop()
			} else if p, found := t.Pos(d); found {
				last, stop = b.sideUpTo(t.Leaf(p), frozen), t.Stop(p)
			}
			if side.Faces(last) && !stop.Broken() {
				others = append(others, d)
			}
		}
	}
	return s.gather(nodes, others)
}

// outermost leaves out, in place, the nodes that are below another.
func (t *Tree) outermost(nodes []Node) []Node {
	slices.Sort(nodes)
	kept := nodes[:0]
	for _, n := range nodes {
		if len(kept) == 0 || n >= t.End(kept[len(kept)-1]) {
			kept = append(kept, n)
		}
	}
	return kept
}
