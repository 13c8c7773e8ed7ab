package routeset

import "math/bits"

// Onward returns, for a path that crosses a node, the TTL of its next answering hop or zero, and that of its last hop.
func (t *Tree) Onward(p Pos, from Node) (next, last int) {
	n := t.Leaf(p)
	if last = t.Depth(n); t.endingOf(p).AtDest() {
		last++
		next = last
	}
	for ; n > from; n = t.Parent(n) {
		if t.HopID(n) != 0 {
			next = t.Depth(n)
		}
	}
	return next, last
}

// WarmHop makes a hop quick to find in each of some trees. What it returns only keeps the compiler from dropping the reads.
//
//go:noinline
func WarmHop(trees []*Tree, id HopID) (sum uint32) {
	i, bit := int(id/hopsPerRun), uint32(1)<<(id%hopsPerRun)
	for ; len(trees) > 0; trees = trees[min(len(trees), inStep):] {
		some := trees[:min(len(trees), inStep)]
		var runs [inStep]run
		var nodes [inStep]Node
		for k, t := range some {
			if i+1 < len(t.runs) {
				runs[k] = t.runs[i]
			}
		}
		for k, t := range some {
			if r := runs[k]; r.present&bit != 0 {
				nodes[k] = t.byHop[int(r.start)+bits.OnesCount32(r.present&(bit-1))]
			}
		}
		for k, t := range some {
			if nodes[k] != 0 {
				sum += uint32(t.End(nodes[k]))
			}
		}
	}
	return sum
}
