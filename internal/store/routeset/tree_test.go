package routeset_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// The model's trees are too small to have a subtree of hundreds of nodes, or a hop with hundreds.
func TestALargeTreeFindsEachHopsNodesAndTheirEnds(t *testing.T) {
	rng, table := rand.New(rand.NewPCG(1, 1)), routeset.NewTable()
	set := routeset.New(table)
	for i := range 6000 {
		var r route.Route
		for depth := range 1 + rng.IntN(8) {
			n := rng.IntN(1 + rng.IntN(2<<depth))
			r.Hops = append(r.Hops, route.Addr{0: 0x20, 14: byte(depth % 6), 15: byte(n)})
		}
		set.Put(table.AddDest(route.Addr{0: 0x30, 14: byte(i >> 8), 15: byte(i)}), r, 1, routeset.Probed)
	}
	set.Refreeze()
	tree := set.Tree()
	sizes, found := make([]routeset.Node, tree.Nodes()), map[routeset.HopID][]routeset.Node{}
	for n := range routeset.Node(tree.Nodes()) {
		outermost := n != 0
		sizes[n]++
		for above := n; above != 0; sizes[above]++ {
			above = tree.Parent(above)
			outermost = outermost && tree.HopID(above) != tree.HopID(n)
		}
		if outermost {
			found[tree.HopID(n)] = append(found[tree.HopID(n)], n)
		}
	}
	for n, size := range sizes {
		if got := tree.End(routeset.Node(n)); got != routeset.Node(n)+size {
			t.Fatalf("node %d ends at %d, and its subtree has %d nodes", n, got, size)
		}
	}
	for id := range routeset.HopID(table.Hops() + 100) {
		if got := tree.FindID(id); !slices.Equal(got, found[id]) {
			t.Fatalf("hop %d has the nodes %v, want %v", id, got, found[id])
		}
	}
}
