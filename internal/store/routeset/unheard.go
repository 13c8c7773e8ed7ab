package routeset

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// mostCompared bounds the places in the tree that one silence is compared with.
const mostCompared = 16

// Unheard is a TTL at which a route has no reply, though other routes between the same two hops have one.
// The router there may only have been out of replies, so the hop is unknown rather than silent.
type Unheard struct {
	TTL int
	// Hops are what the other routes have there.
	Hops []route.Addr
}

// Unheard lists the unknown hops of a route, nearest first.
func (t *Tree) Unheard(r route.Route) (unheard []Unheard) {
	for lo, hi := 0, 1; hi <= len(r.Hops); hi++ {
		if !r.At(hi).Answers() {
			continue
		}
		for ttl := lo + 1; ttl < hi; ttl++ {
			if hops := t.between(r, lo, ttl, hi); len(hops) > 0 {
				unheard = append(unheard, Unheard{ttl, hops})
			}
		}
		lo = hi
	}
	return unheard
}

// between returns what routes have at a TTL, if they have r's hops at lo and at hi.
func (t *Tree) between(r route.Route, lo, ttl, hi int) (hops []route.Addr) {
	add := func(n Node) {
		if hop := t.Hop(n); hop.Answers() && !slices.Contains(hops, hop) {
			hops = append(hops, hop)
		}
	}
	if r.Stop != route.Reached || hi < len(r.Hops) {
		for n := range t.at(r.At(hi), hi) {
			if here := t.ancestor(n, ttl); t.Hop(t.ancestor(here, lo)) == r.At(lo) {
				add(here)
			}
		}
		return hops
	}
	// No other route has this destination, so only a router that all ways on from lo share says anything.
	for n := range t.at(r.At(lo), lo) {
		for child := n + 1; ttl == lo+1 && child < t.End(n) && len(hops) < 2; child = t.End(child) {
			add(child)
		}
	}
	if len(hops) > 1 {
		return nil
	}
	return hops
}

// at yields an even sample of the nodes of a hop that answer a TTL. That of TTL 0 is the root.
func (t *Tree) at(hop route.Addr, ttl int) func(func(Node) bool) {
	return func(yield func(Node) bool) {
		if ttl == 0 {
			yield(0)
			return
		}
		nodes := t.Find(hop)
		for i := 0; i < len(nodes); i += len(nodes)/mostCompared + 1 {
			if t.Depth(nodes[i]) == ttl && !yield(nodes[i]) {
				return
			}
		}
	}
}

func (t *Tree) ancestor(n Node, ttl int) Node {
	for t.Depth(n) > ttl {
		n = t.Parent(n)
	}
	return n
}
