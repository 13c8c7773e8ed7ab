package network

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Fault is where an event truly is. A recorded network has none.
type Fault struct {
	// Routers numbers every address of the router at fault, or of the routers at the ends of the links at fault.
	Routers map[route.Addr]int
	// Links are pairs of those numbers, and Ports the addresses on the links themselves. A router's fault has neither.
	Links [][2]int
	Ports []route.Addr
	// Border is the two ASes that the links join, lowest first, if they join two. Whole says that no other link does.
	Border []route.ASN
	Whole  bool
}

func (g *internet) fault(c *change) Fault {
	f := Fault{Routers: map[route.Addr]int{}}
	name := func(r routerID) {
		for _, l := range g.linksOf(&change{router: r, pair: [2]asID{noAS, noAS}}) {
			f.Routers[g.addrOf(l.into(r), false)], f.Routers[g.addrOf(l.into(r), true)] = int(r), int(r)
		}
	}
	if c.router != noRouter {
		name(c.router)
		return f
	}
	links := g.linksOf(c)
	for _, l := range links {
		f.Links = append(f.Links, [2]int{int(l.a), int(l.b)})
		for _, r := range [2]routerID{l.a, l.b} {
			name(r)
			f.Ports = append(f.Ports, g.addrOf(l.into(r), false), g.addrOf(l.into(r), true))
		}
	}
	if a, b := g.asOf(links[0].a), g.asOf(links[0].b); a != b {
		f.Border = []route.ASN{g.systems[a].asn, g.systems[b].asn}
		slices.Sort(f.Border)
		f.Whole = c.pair[0] != noAS || slices.Equal(g.sessionOf(pairOf(a, b)).links, []linkID{links[0].id})
	}
	return f
}
