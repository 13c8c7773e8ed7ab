package routeset

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Reading a route follows a chain of a dozen links through gigabytes, and waits for memory at each. The functions
// here follow many chains in step, so that the waits overlap, and leave what they passed in the processor's cache.
// They change nothing. What they return means nothing, and only keeps the compiler from dropping the reads.

// warmAtOnce is more than a core can wait for at once, and little enough to stay in its cache.
const warmAtOnce = 32

// Want is a path that is about to be read: its hop at a TTL, or all of it if that is zero.
type Want struct {
	Set  *Set
	Dest Dest
	TTL  int
}

// Warm makes the paths quick to read.
//
//go:noinline
func Warm(wants []Want) (sum uint32) {
	for some := range slices.Chunk(wants, warmAtOnce) {
		var chains [warmAtOnce]chain
		for i, w := range some {
			chains[i] = chain{tree: w.Set.tree, at: uint32(w.Set.tree.pos.get(w.Dest)), ttl: w.TTL}
			sum += w.Set.stamps.get(w.Dest).high + uint32(w.Set.overlay.held.get(w.Dest/64))
		}
		live := chains[:0]
		for _, c := range chains[:len(some)] {
			if c.at != 0 {
				c.at = uint32(c.tree.Leaf(Pos(c.at - 1)))
				live = append(live, c)
			}
		}
		for i := range live {
			live[i].depth = live[i].tree.Depth(Node(live[i].at))
		}
		sum += climb(live)
	}
	return sum
}

// chain is a path on its way from its leaf to the root.
type chain struct {
	tree       *Tree
	at         uint32
	depth, ttl int
}

func climb(chains []chain) (sum uint32) {
	for len(chains) > 0 {
		left := chains[:0]
		for _, c := range chains {
			n := Node(c.at)
			if c.ttl == 0 || c.depth <= c.ttl {
				sum += uint32(c.tree.table.hops.addrs[c.tree.HopID(n)][0])
			}
			if c.depth > max(c.ttl, 1) {
				c.at, c.depth = uint32(c.tree.Parent(n)), c.depth-1
				left = append(left, c)
			}
		}
		chains = left
	}
	return sum
}

// WarmDests makes the destinations quick to look up.
func (t *Table) WarmDests(addrs []route.Addr) uint32 { return t.dests.v4.warm(addrs) }

// WarmHops makes the hops quick to look up.
func (t *Table) WarmHops(addrs []route.Addr) uint32 { return t.hops.v4.warm(addrs) }

//go:noinline
func (x *index) warm(addrs []route.Addr) (sum uint32) {
	for some := range slices.Chunk(addrs, warmAtOnce) {
		var homes [warmAtOnce]int
		for i, a := range some {
			key, _ := v4Of(a)
			homes[i] = x.home(key)
		}
		for _, i := range homes[:len(some)] {
			sum += x.slots[i].key
		}
	}
	return sum
}
