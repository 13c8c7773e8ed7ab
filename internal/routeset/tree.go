package routeset

import (
	"slices"
	"sort"

	"changewatch.dev/changewatch/internal/route"
)

// Node numbers a tree's nodes in preorder. The root, 0, is the vantage point.
type Node uint32

// Pos numbers a tree's paths in preorder, a node's own paths before its children's.
type Pos uint32

// Tree is an immutable trie of routes. The destination that ends a Reached route is not a node.
type Tree struct {
	table *Table

	hop    []HopID
	parent []Node
	end    []Node
	depth  []uint8
	first  []Pos // has one more entry than there are nodes

	dest   []Dest
	leaf   []Node
	ending []Ending
	pos    paged[Pos] // one more than the position, so that zero means none

	byHop []Node // the answering nodes by hop, less those below another of the same hop
}

// Nodes returns the number of nodes, the root included.
func (t *Tree) Nodes() int { return len(t.hop) }

// Paths returns the number of paths.
func (t *Tree) Paths() int { return len(t.dest) }

// Hop returns a node's address.
func (t *Tree) Hop(n Node) route.Addr { return t.table.Hop(t.hop[n]) }

// HopID returns the number of a node's address.
func (t *Tree) HopID(n Node) HopID { return t.hop[n] }

// Parent returns the node before n. The root is its own parent.
func (t *Tree) Parent(n Node) Node { return t.parent[n] }

// Depth returns the TTL that a node answers.
func (t *Tree) Depth(n Node) int { return int(t.depth[n]) }

// End returns the first node after n's subtree.
func (t *Tree) End(n Node) Node { return t.end[n] }

// Span returns the paths that cross n, as lo <= p < hi.
func (t *Tree) Span(n Node) (lo, hi Pos) { return t.first[n], t.first[t.end[n]] }

// Size returns how many paths cross n.
func (t *Tree) Size(n Node) int { return int(t.first[t.end[n]] - t.first[n]) }

// Dest returns a path's destination.
func (t *Tree) Dest(p Pos) Dest { return t.dest[p] }

// Pos finds the path to d.
func (t *Tree) Pos(d Dest) (Pos, bool) {
	p := t.pos.get(d)
	return p - 1, p != 0
}

// Leaf returns a path's last node.
func (t *Tree) Leaf(p Pos) Node { return t.leaf[p] }

// Stop returns why a path ends.
func (t *Tree) Stop(p Pos) route.Stop { return t.ending[p].Stop() }

// Find returns the nodes of an answering hop in preorder. Where a route repeats the hop, only the first is
// listed, so their spans are disjoint. The result is read-only.
func (t *Tree) Find(hop route.Addr) []Node {
	id, _ := t.table.HopID(hop)
	return t.FindID(id)
}

// FindID is Find for a hop's number.
func (t *Tree) FindID(id HopID) []Node {
	lo := sort.Search(len(t.byHop), func(i int) bool { return t.hop[t.byHop[i]] >= id })
	hi := lo
	for hi < len(t.byHop) && t.hop[t.byHop[hi]] == id {
		hi++
	}
	return t.byHop[lo:hi:hi]
}

// Route builds a path's route in buf.
func (t *Tree) Route(p Pos, buf []route.Addr) route.Route {
	n := t.leaf[p]
	depth := t.Depth(n)
	buf = slices.Grow(buf[:0], depth+1)[:depth]
	for i := depth - 1; i >= 0; i, n = i-1, t.parent[n] {
		buf[i] = t.Hop(n)
	}
	return t.ending[p].Join(buf, t.table.Addr(t.dest[p]))
}
