package routeset

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// draft is a trie under construction. Its nodes come after their parents, in no other order.
type draft struct {
	edges []edge
	index map[edge]Node
	paths []draftPath
}

type edge struct {
	parent Node
	hop    HopID
}

type draftPath struct {
	dest   Dest
	leaf   Node
	ending Ending
}

func newDraft(nodes, paths int) *draft {
	return &draft{edges: make([]edge, 1, nodes+1), index: make(map[edge]Node, nodes), paths: make([]draftPath, 0, paths)}
}

// child returns the node for hop after parent, adding it if need be.
func (b *draft) child(parent Node, hop HopID) Node {
	e := edge{parent, hop}
	n, ok := b.index[e]
	if !ok {
		n = Node(len(b.edges))
		b.index[e], b.edges = n, append(b.edges, e)
	}
	return n
}

// addOverlay adds some of an overlay's paths. The result does not depend on the order in which
// their routes came, so a restarted replica builds the same one.
func (b *draft) addOverlay(o *overlay, paths *roaring.Bitmap) {
	copied := make([]Node, len(o.nodes))
	var copyNode func(Node) Node
	copyNode = func(n Node) Node {
		if n != 0 && copied[n] == 0 {
			copied[n] = b.child(copyNode(o.nodes[n].parent), o.nodes[n].hop)
		}
		return copied[n]
	}
	for d := range Dests(paths) {
		p := o.paths[o.index(d)]
		b.paths = append(b.paths, draftPath{d, copyNode(p.leaf), p.ending})
	}
}

// addTree adds a tree's paths, less the hidden ones. It must come last, because it does not index
// the nodes that it adds: they are distinct already, and nothing below a new one can be in the draft.
func (b *draft) addTree(t *Tree, hidden *roaring.Bitmap) {
	indexed, copied := Node(len(b.edges)), make([]Node, t.Nodes())
	b.edges, b.paths = slices.Grow(b.edges, t.Nodes()), slices.Grow(b.paths, t.Paths())
	for n := Node(1); int(n) < t.Nodes(); n++ {
		e := edge{copied[t.Parent(n)], t.HopID(n)}
		if e.parent < indexed {
			copied[n] = b.index[e]
		}
		if copied[n] == 0 {
			copied[n], b.edges = Node(len(b.edges)), append(b.edges, e)
		}
	}
	roaring.Flip(hidden, 0, uint64(t.Paths())).Iterate(func(i uint32) bool {
		p := Pos(i)
		b.paths = append(b.paths, draftPath{t.Dest(p), copied[t.Leaf(p)], t.endingOf(p)})
		return true
	})
}

// extent is the size of a subtree, or a place in the preorder.
type extent struct {
	nodes Node
	paths Pos
}

// freeze lays the draft out in preorder, without the nodes that no path crosses.
// Siblings, and the paths of one node, keep the order in which they were added.
// It does not read the table, which had so many hops when the draft was begun.
func (b *draft) freeze(table *Table, hops int) *Tree {
	own, size := b.measure()
	t := b.emptyTree(table, hops, int(size[0].nodes))
	t.putSize(0, Node(t.nodes))
	t.first.put(uint32(t.nodes), uint32(t.paths))

	placed := make([]Node, len(b.edges))
	next := make([]extent, len(b.edges)) // where each node's next child goes
	next[0] = extent{1, own[0]}
	for i := 1; i < len(b.edges); i++ {
		if size[i].paths == 0 {
			continue
		}
		e := b.edges[i]
		at := next[e.parent]
		n, parent := at.nodes, placed[e.parent]
		placed[i], next[i] = n, extent{n + 1, at.paths + own[i]}
		next[e.parent] = extent{n + size[i].nodes, at.paths + size[i].paths}
		t.hop.put(uint32(n), uint32(e.hop))
		t.parent.put(uint32(n), uint32(parent))
		t.depth.put(uint32(n), uint32(uint8(t.Depth(parent)+1)))
		t.putSize(n, size[i].nodes)
		t.first.put(uint32(n), uint32(at.paths))
	}
	for _, path := range slices.Backward(b.paths) {
		own[path.leaf]--
		n := placed[path.leaf]
		p := t.firstPath(n) + own[path.leaf]
		t.dest.put(uint32(p), uint32(path.dest))
		t.leaf.put(uint32(p), uint32(n))
		t.ending.put(uint32(p), uint32(path.ending))
		slot, _ := t.slot(path.dest)
		t.pos.put(slot, uint32(p+1))
	}
	t.indexHops(hops)
	return t
}

// emptyTree returns a tree with room for the draft's paths, and for that many of its nodes.
func (b *draft) emptyTree(table *Table, hops, nodes int) *Tree {
	var most draftPath
	for _, p := range b.paths {
		most.dest, most.ending = max(most.dest, p.dest), max(most.ending, p.ending)
	}
	t := &Tree{
		table: table, nodes: nodes, paths: len(b.paths),
		hop: holding(hops), parent: holding(nodes), depth: holding(b.deepest()), size: holding(mostSize), first: holding(len(b.paths)),
		dest: holding(int(most.dest)), leaf: holding(nodes), ending: holding(int(most.ending)),
		pos: holding(len(b.paths)),
	}
	used := make([]bool, most.dest/pageSize+1)
	for _, p := range b.paths {
		used[p.dest/pageSize] = true
	}
	for i := range used {
		if used[i] {
			t.pages.add(i)
		}
	}
	pack(int(t.pages.used*pageSize), &t.pos)
	pack(t.nodes+1, &t.hop, &t.parent, &t.depth, &t.size, &t.first)
	pack(t.paths, &t.dest, &t.leaf, &t.ending)
	return t
}

// deepest returns the greatest depth of a node.
func (b *draft) deepest() int {
	depths := make([]uint8, len(b.edges))
	for i := 1; i < len(b.edges); i++ {
		depths[i] = depths[b.edges[i].parent] + 1
	}
	return int(slices.Max(depths))
}

// measure counts each node's own paths, and the paths and used nodes of its subtree.
func (b *draft) measure() (own []Pos, size []extent) {
	own, size = make([]Pos, len(b.edges)), make([]extent, len(b.edges))
	for _, p := range b.paths {
		own[p.leaf]++
	}
	for i := len(b.edges) - 1; i >= 0; i-- {
		size[i].nodes++
		size[i].paths += own[i]
		if parent := &size[b.edges[i].parent]; i > 0 && size[i].paths > 0 {
			parent.nodes += size[i].nodes
			parent.paths += size[i].paths
		}
	}
	return own, size
}

// sortByHop orders keys by their upper halves, which are below limit, and otherwise keeps their order.
// It is a radix sort: comparing took a third of the time in which a server loaded its routes.
func sortByHop(keys []uint64, limit int) []uint64 {
	const digitBits, digits = 11, 1 << 11
	sorted := make([]uint64, len(keys))
	for shift := 32; limit > 1<<(shift-32); shift += digitBits {
		var next [digits + 1]int
		for _, key := range keys {
			next[key>>shift%digits+1]++
		}
		for digit := range digits {
			next[digit+1] += next[digit]
		}
		for _, key := range keys {
			sorted[next[key>>shift%digits]] = key
			next[key>>shift%digits]++
		}
		keys, sorted = sorted, keys
	}
	return keys
}

func (t *Tree) indexHops(hops int) {
	keys := make([]uint64, 0, t.nodes)
	for n := range Node(t.nodes) {
		if hop := t.HopID(n); hop != 0 {
			keys = append(keys, uint64(hop)<<32|uint64(n))
		}
	}
	keys = sortByHop(keys, hops)
	t.byHop, t.runs = make([]Node, 0, len(keys)), make([]run, hops/hopsPerRun+2)
	t.firsts = make([]uint64, len(keys)/64+1)
	markFirst := func() { t.firsts[len(t.byHop)/64] |= 1 << (len(t.byHop) % 64) }
	var lastHop HopID
	var lastEnd Node
	for i, key := range keys {
		n, hop := Node(key), HopID(key>>32)
		if hop == lastHop && n < lastEnd {
			continue
		}
		if hop != lastHop {
			markFirst()
		}
		t.byHop, lastHop = append(t.byHop, n), hop
		t.runs[hop/hopsPerRun].present |= 1 << (hop % hopsPerRun)
		t.runs[hop/hopsPerRun+1].start++
		if i+1 < len(keys) && HopID(keys[i+1]>>32) == hop { // most have one node, and this waits for memory
			lastEnd = t.End(n)
		}
	}
	markFirst()
	for i := 1; i < len(t.runs); i++ {
		t.runs[i].start += t.runs[i-1].start
	}
}
