package routeset

import "changewatch.dev/changewatch/internal/route"

// Reading a route follows a chain of a dozen links through gigabytes, and waits for memory at each.
// The functions here follow many chains in step, so that the waits overlap. A core looks only so far ahead,
// so each loop that waits does little else. What they return only keeps the compiler from dropping the reads.

// inStep is more chains than a core can wait for at once, and few enough to stay in its cache.
const inStep = 32

// Want is a path that is about to be read: its hop at a TTL, or all of it if that is zero.
type Want struct {
	Set  *Set
	Dest Dest
	TTL  int
}

// Warm brings into the processor's cache what reading the paths and their times will need.
func Warm(wants []Want) {
	for ; len(wants) > 0; wants = wants[min(len(wants), inStep):] {
		warmSome(wants[:min(len(wants), inStep)])
	}
}

// chain is a path on its way from its leaf to the root.
type chain struct {
	Want
	at Node
	// left is how many more steps it takes in a tree.
	left int
}

//go:noinline
func warmSome(wants []Want) (sum uint64) {
	var places [inStep]Pos
	for i, w := range wants {
		places[i], _ = w.Set.tree.Pos(w.Dest)
	}
	for _, w := range wants {
		sum += uint64(w.Set.stamps.get(w.Dest).high)
	}
	for _, w := range wants {
		sum += w.Set.saved.restamped.words.get(w.Dest/64) | w.Set.overlay.held.words.get(w.Dest/64)
	}
	frozen, overlaid := make([]chain, 0, inStep), make([]chain, 0, inStep)
	for i, w := range wants {
		if w.Set.overlay.held.Has(w.Dest) {
			overlaid = append(overlaid, chain{Want: w})
		} else if places[i]+1 != 0 {
			frozen = append(frozen, chain{Want: w, at: w.Set.tree.Leaf(places[i])})
		}
	}
	return sum + warmFrozen(frozen) + warmOverlaid(overlaid)
}

// nearby is how many nodes share a line of the cache, at least.
const nearby = 4

func warmFrozen(chains []chain) (sum uint64) {
	for i, c := range chains {
		chains[i].left = c.Set.tree.Depth(c.at) - max(c.TTL, 1)
	}
	// The addresses are read last, all together. Those of very long routes may be left out.
	addrs := make([]*route.Addr, 0, 16*inStep)
	for _, c := range chains {
		if _, dests := c.Set.table.Numbered(); c.TTL == 0 || c.left < 0 {
			addrs = append(addrs, &dests[c.Dest])
		}
	}
	for len(chains) > 0 {
		waiting := chains[:0]
		for _, c := range chains {
			t := c.Set.tree
			hops, _ := t.table.Numbered()
			for near := true; near && c.left >= 0; c.left-- {
				if (c.left == 0 || c.TTL == 0) && len(addrs) < cap(addrs) {
					addrs = append(addrs, &hops[t.HopID(c.at)])
				}
				parent := t.Parent(c.at)
				c.at, near = parent, c.at-parent < nearby
			}
			if c.left >= 0 {
				waiting = append(waiting, c)
			}
		}
		chains = waiting
		for _, c := range chains {
			sum += uint64(c.Set.tree.Parent(c.at))
		}
	}
	for _, a := range addrs {
		sum += uint64(a[0])
	}
	return sum
}

func warmOverlaid(chains []chain) (sum uint64) {
	for i, c := range chains {
		chains[i].at = Node(c.Set.overlay.index(c.Dest))
	}
	for i, c := range chains {
		chains[i].at = c.Set.overlay.paths[c.at].leaf
	}
	for more := len(chains) > 0; more; {
		more = false
		for i, c := range chains {
			e := c.Set.overlay.nodes[c.at].edge
			sum += uint64(c.Set.table.Hop(e.hop)[0])
			chains[i].at, more = e.parent, more || e.parent != 0
		}
	}
	return sum
}
