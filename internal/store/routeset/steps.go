package routeset

import (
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
		lo, hi := s.tree.Span(n)
		add(s.hopBefore(n, s.tree.edgeOf), int(hi-lo)-int(s.hidden.CardinalityInRange(uint64(lo), uint64(hi))))
	}
	for n := s.overlay.byHop[id]; n != 0; n = s.overlay.nodes[n].sameHop {
		add(s.hopBefore(n, s.overlay.edgeOf), int(s.overlay.nodes[n].crossing))
	}
}
