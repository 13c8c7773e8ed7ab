package format1

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Mend fills in the silent hops of r, from index lo up to hi, that other traces heard. It modifies r's hops.
// The routers on a detour are the likeliest to run out of replies.
func (b *Book) Mend(r route.Route, lo, hi int) route.Route {
	for i := min(hi, len(r.Hops)-1) - 1; b != nil && i >= lo; i-- {
		if !r.Hops[i].Answers() {
			r.Hops[i] = b.graph.heardAt(r, i)
		}
	}
	return r
}

// heardAt returns the hop that other traces heard where r has a silent one at index i, or route.Silent.
func (g *graph) heardAt(r route.Route, i int) (hop route.Addr) {
	prev, next := len(route.Trim(r.Hops[:i]))-1, i+slices.IndexFunc(r.Hops[i:], route.Addr.Answers)
	if next < i {
		return hop
	}
	from, to := g.find(r.At(prev+1)), g.find(r.Hops[next])
	if to == none {
		if r.Stop == route.Reached && i == len(r.Hops)-2 && prev == i-1 && prev >= 0 && from != none {
			return g.onlyAfter(from)
		}
		return hop
	}
	// The next hop names the router, and the one before which of its links it was.
	var best int64
	for _, in := range g.nodes[to].in {
		l := g.links[in]
		if int(l.gap) != next-i-1 {
			continue
		}
		seen, n := int64(l.seen), &g.nodes[l.from]
		if k := g.between(from, l.from, i-prev-1); k != none && g.links[k].seen > 0 && prev >= 0 {
			seen <<= 20
		} else if l.gap > 0 || n.joined <= 0 {
			continue
		}
		if seen > best && !r.Crosses(n.hop) {
			hop, best = n.hop, seen
		}
	}
	return hop
}

// onlyAfter returns the one hop that traces have heard straight after a node, or route.Silent.
func (g *graph) onlyAfter(from int32) (hop route.Addr) {
	for _, out := range g.nodes[from].out {
		if l := g.links[out]; l.gap == 0 && l.seen > 0 {
			if hop.Answers() {
				return route.Silent
			}
			hop = g.nodes[l.to].hop
		}
	}
	return hop
}
