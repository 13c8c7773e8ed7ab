package routeset

import (
	"math"
	"math/bits"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Node numbers a tree's nodes in preorder. The root, 0, is the vantage point.
type Node uint32

// Pos numbers a tree's paths in preorder, a node's own paths before its children's.
type Pos uint32

// Tree is an immutable trie of routes. The destination that ends a Reached route is not a node.
type Tree struct {
	table *Table

	nodes, paths int
	// These are by Node. first has one more entry than there are nodes.
	hop, parent, depth, size, first column
	// size counts a subtree's nodes. It is zero for the few that have too many for it, and ends has their End, by Node.
	ends Map[Node]
	// These are by Pos.
	dest, leaf, ending column

	// pos is by Dest, in pages as a paged array is, and holds one more than the position so that zero means none.
	pos   column
	pages directory

	byHop []Node // the answering nodes by hop, less those below another of the same hop
	// runs is a directory of byHop. A search of the whole would wait for memory some thirty times.
	runs []run
	// firsts has a bit for each place in byHop at which a hop begins, and one for its end.
	firsts []uint64
}

// run is where in byHop some consecutive hop numbers start, with a bit for each that is there.
type run struct{ start, present uint32 }

const hopsPerRun = 32

// Nodes returns the number of nodes, the root included.
func (t *Tree) Nodes() int { return t.nodes }

// Paths returns the number of paths.
func (t *Tree) Paths() int { return t.paths }

// Hop returns a node's address.
func (t *Tree) Hop(n Node) route.Addr { return t.table.Hop(t.HopID(n)) }

// HopID returns the number of a node's address.
func (t *Tree) HopID(n Node) HopID { return HopID(t.hop.get(uint32(n))) }

// Parent returns the node before n. The root is its own parent.
func (t *Tree) Parent(n Node) Node { return Node(t.parent.get(uint32(n))) }

// Depth returns the TTL that a node answers.
func (t *Tree) Depth(n Node) int { return int(t.depth.get(uint32(n))) }

// End returns the first node after n's subtree.
func (t *Tree) End(n Node) Node {
	if size := t.size.get(uint32(n)); size != 0 {
		return n + Node(size)
	}
	end, _ := t.ends.Get(Dest(n))
	return end
}

const mostSize = math.MaxUint8

func (t *Tree) putSize(n, size Node) {
	if size <= mostSize {
		t.size.put(uint32(n), uint32(size))
	} else {
		t.ends.Set(Dest(n), n+size)
	}
}

func (t *Tree) firstPath(n Node) Pos { return Pos(t.first.get(uint32(n))) }

// Span returns the paths that cross n, as lo <= p < hi.
func (t *Tree) Span(n Node) (lo, hi Pos) { return t.firstPath(n), t.firstPath(t.End(n)) }

// Size returns how many paths cross n.
func (t *Tree) Size(n Node) int { return int(t.firstPath(t.End(n)) - t.firstPath(n)) }

// Dest returns a path's destination.
func (t *Tree) Dest(p Pos) Dest { return Dest(t.dest.get(uint32(p))) }

// appendDests appends the destinations of the paths with lo <= p < hi.
func (t *Tree) appendDests(dests []Dest, lo, hi Pos) []Dest {
	dests = slices.Grow(dests, int(hi-lo))
	for p := lo; p < hi; p++ {
		dests = append(dests, t.Dest(p))
	}
	return dests
}

// Pos finds the path to d.
func (t *Tree) Pos(d Dest) (Pos, bool) {
	var p Pos
	if slot, ok := t.slot(d); ok {
		p = Pos(t.pos.get(slot))
	}
	return p - 1, p != 0
}

// slot returns the index in pos of a destination, if its page has a place.
func (t *Tree) slot(d Dest) (uint32, bool) {
	place, used := t.pages.place(int(d / pageSize))
	return place*pageSize + uint32(d%pageSize), used
}

// Leaf returns a path's last node.
func (t *Tree) Leaf(p Pos) Node { return Node(t.leaf.get(uint32(p))) }

func (t *Tree) endingOf(p Pos) Ending { return Ending(t.ending.get(uint32(p))) }

// Stop returns why a path ends.
func (t *Tree) Stop(p Pos) route.Stop { return t.endingOf(p).Stop() }

// Find returns the nodes of an answering hop in preorder. Where a route repeats the hop, only the first is
// listed, so their spans are disjoint. The result is read-only.
func (t *Tree) Find(hop route.Addr) []Node {
	id, _ := t.table.HopID(hop)
	return t.FindID(id)
}

// FindID is Find for a hop's number.
func (t *Tree) FindID(id HopID) []Node {
	i, bit := int(id/hopsPerRun), uint32(1)<<(id%hopsPerRun)
	if i+1 >= len(t.runs) || t.runs[i].present&bit == 0 {
		return nil
	}
	r := t.runs[i]
	lo := t.firstFrom(int(r.start), bits.OnesCount32(r.present&(bit-1)))
	hi := t.firstFrom(lo+1, 0)
	return t.byHop[lo:hi:hi]
}

// firstFrom returns the first place in byHop from one on at which a hop begins, passing over so many.
func (t *Tree) firstFrom(place, skip int) int {
	i := place / 64
	word := t.firsts[i] &^ (1<<(place%64) - 1)
	for ; skip >= bits.OnesCount64(word); i, word = i+1, t.firsts[i+1] {
		skip -= bits.OnesCount64(word)
	}
	for range skip {
		word &= word - 1
	}
	return i*64 + bits.TrailingZeros64(word)
}

// Route builds a path's route in buf.
func (t *Tree) Route(p Pos, buf []route.Addr) route.Route {
	n := t.Leaf(p)
	depth := t.Depth(n)
	buf = slices.Grow(buf[:0], depth+1)[:depth]
	for i := depth - 1; i >= 0; i, n = i-1, t.Parent(n) {
		buf[i] = t.Hop(n)
	}
	return t.endingOf(p).Join(buf, t.table.Addr(t.Dest(p)))
}
