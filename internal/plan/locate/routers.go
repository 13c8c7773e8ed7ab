package locate

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// routers says which addresses are one router. An address is the far end of one link, so all the hops that come just
// before it are the router at the near end.
type routers struct {
	// ports has each router's addresses in order, under every one of them.
	ports map[route.Addr][]route.Addr
	// apart holds the pairs that a route shows close together. A tunnel, or a trace made while routes changed, would merge them.
	apart map[[2]route.Addr]bool
}

// mostPorts of one router are told apart. More are the many routers of an exchange.
const mostPorts = 24

func findRouters(moves []Move, hops map[route.Addr]Hop) routers {
	r := routers{map[route.Addr][]route.Addr{}, map[[2]route.Addr]bool{}}
	var pairs [][2]route.Addr
	before := map[route.Addr]route.Addr{}
	for _, m := range moves {
		for _, way := range [...]route.Route{m.Old, m.New} {
			for ttl := 2; ttl <= len(way.Hops) && !way.Stop.Broken(); ttl++ {
				near, far := way.At(ttl-1), way.At(ttl)
				if !near.Answers() || !far.Answers() {
					continue
				}
				r.apart[[2]route.Addr{near, far}] = true
				if other, ok := before[far]; !ok {
					before[far] = near
				} else if other != near {
					pairs = append(pairs, [2]route.Addr{other, near})
				}
			}
		}
	}
	for _, addr := range sorted(hops) {
		for _, alias := range hops[addr].Aliases {
			r.merge(addr, alias)
		}
	}
	for _, p := range pairs {
		r.merge(p[0], p[1])
	}
	return r
}

func (r routers) merge(a, b route.Addr) {
	as, bs := r.of(a), r.of(b)
	if as[0] == bs[0] || len(as)+len(bs) > mostPorts {
		return
	}
	for _, x := range as {
		if slices.ContainsFunc(bs, func(y route.Addr) bool { return r.apart[[2]route.Addr{x, y}] || r.apart[[2]route.Addr{y, x}] }) {
			return
		}
	}
	all := slices.Concat(as, bs)
	slices.SortFunc(all, route.Addr.Compare)
	for _, addr := range all {
		r.ports[addr] = all
	}
}

// of returns the known addresses of a hop's router.
func (r routers) of(hop route.Addr) []route.Addr {
	if all, ok := r.ports[hop]; ok {
		return all
	}
	return []route.Addr{hop}
}

func (r routers) same(a, b route.Addr) bool { return r.of(a)[0] == r.of(b)[0] }

// tunnelDepth is the most hops that an AS shows if it hides its inner ones: its two edges, and a neighbour that it has numbered.
const tunnelDepth = 3

// depths returns the most hops that any route shows in each AS. One that hides its inner hops in tunnels shows few.
func depths(moves []Move, asOf func(route.Addr) route.ASN) map[route.ASN]int {
	most := map[route.ASN]int{}
	for _, m := range moves {
		for _, way := range [...]route.Route{m.Old, m.New} {
			in, since := route.ASN(0), 0
			for i, hop := range way.Hops {
				if !hop.Answers() || hop == m.Dest || way.Stop == route.Loop {
					continue
				}
				if as := asOf(hop); as != in {
					in, since = as, i
				}
				most[in] = max(most[in], i-since+1)
			}
		}
	}
	return most
}
