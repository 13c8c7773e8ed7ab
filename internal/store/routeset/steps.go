package routeset

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// hopBefore returns the last hop that answers on the way to a node of a trie, the node left out.
func (s *Set) hopBefore(n Node, edgeOf func(Node) edge) route.Addr {
	for n = edgeOf(n).parent; n != 0; n = edgeOf(n).parent {
		if hop := edgeOf(n).hop; hop != 0 {
			return s.table.Hop(hop)
		}
	}
	return route.Silent
}

func (t *Tree) edgeOf(n Node) edge { return edge{t.Parent(n), t.HopID(n)} }

func (o *overlay) edgeOf(n Node) edge { return o.nodes[n].edge }

// CountSteps adds the paths through a router's hop to the counts of the steps by which they come to it.
func (s *Set) CountSteps(hop route.Addr, counts map[route.Step]int) {
	add := func(from route.Addr, paths int) {
		if paths > 0 {
			counts[route.Step{From: from, To: hop}] += paths
		}
	}
	id, _ := s.table.HopID(hop)
	for _, n := range s.tree.FindID(id) {
		add(s.hopBefore(n, s.tree.edgeOf), s.frozenBelow(n))
	}
	for n := s.overlay.byHop[id]; n != 0; n = s.overlay.nodes[n].sameHop {
		add(s.hopBefore(n, s.overlay.edgeOf), int(s.overlay.nodes[n].crossing))
	}
}

// Taking returns the paths that surely cross a place unseen, the others that may, and about how many of those do. The caller owns them.
func (s *Set) Taking(crossings route.Crossings) (sure, perhaps *roaring.Bitmap, expected float64) {
	var nodes [2][]Node
	var dests [2][]Dest
	// kind is 0 for a sure step and 1 for another, or -1.
	kind := func(step route.Step, paths int) int {
		switch share := crossings.Share(step); {
		case share >= 1:
			return 0
		case share > 0:
			expected += float64(share) * float64(paths)
			return 1
		}
		return -1
	}
	for i, c := range crossings {
		id, known := s.table.HopID(c.Step.To)
		if !known || i > 0 && crossings[i-1].Step.To == c.Step.To {
			continue
		}
		for _, n := range s.tree.FindID(id) {
			if k := kind(route.Step{From: s.hopBefore(n, s.tree.edgeOf), To: c.Step.To}, s.frozenBelow(n)); k >= 0 {
				nodes[k] = append(nodes[k], n)
			}
		}
		for n := s.overlay.byHop[id]; n != 0; n = s.overlay.nodes[n].sameHop {
			if k := kind(route.Step{From: s.hopBefore(n, s.overlay.edgeOf), To: c.Step.To}, int(s.overlay.nodes[n].crossing)); k >= 0 {
				dests[k] = s.overlay.below(n, dests[k])
			}
		}
	}
	sure, perhaps = s.gather(nodes[0], dests[0]), s.gather(nodes[1], dests[1])
	perhaps.AndNot(sure)
	return sure, perhaps, min(expected, float64(perhaps.GetCardinality()))
}

// frozenBelow counts the paths that cross a node of the tree, and are not in the overlay.
func (s *Set) frozenBelow(n Node) int {
	lo, hi := s.tree.Span(n)
	return int(hi-lo) - int(s.hidden.CardinalityInRange(uint64(lo), uint64(hi)))
}
