package network

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// source is where a vantage point hangs.
type source struct {
	router routerID
	// gateway is the interface that it sees as its first hop.
	gateway iface
}

type destination struct {
	router routerID
	as     asID
	group  groupID
	v6     bool
	silent bool
	// moves holds its background changes in time order.
	moves []*move
}

// labelledShare is the share of transit ASes, hidden ones aside, whose hops quote MPLS labels.
const labelledShare = 0.2

func (g *internet) addNoise(noise scenario.Noise) {
	d := newDice(g.seed, saltNoise, 0)
	shares := []struct {
		trait
		float64
	}{{silent, noise.SilentRouters}, {rationed, noise.RateLimitedRouters}, {perFlow, noise.PerFlowBalancers}, {perPacket, noise.PerPacketBalancers}}
	for r := range g.routers {
		for _, s := range shares {
			if d.chance(s.float64) {
				g.routers[r].traits |= s.trait
			}
		}
		if unit(hash(g.seed, saltPolicy, uint64(r), 0)) < noise.SourceRouted {
			g.routers[r].traits |= sourceRouted
		}
	}
	for a := range g.systems {
		if s := &g.systems[a]; s.customers > 0 {
			s.hidden, s.labelled = d.chance(noise.HiddenTunnels), d.chance(labelledShare)
		}
	}
}

// connectedSystems returns the ASes that can host something, as they can all reach each other.
func (g *internet) connectedSystems() (all []asID) {
	for a := range g.systems {
		if g.systems[a].connected {
			all = append(all, asID(a))
		}
	}
	return all
}

// hostSystems returns the two sets of ASes in which vantage points are put by turns.
func (g *internet) hostSystems(d dice, placement scenario.Placement) [2][]asID {
	all := g.connectedSystems()
	transit := slices.DeleteFunc(slices.Clone(all), func(a asID) bool { return g.systems[a].customers == 0 })
	if placement == scenario.Internet {
		return [2][]asID{transit, all}
	}
	// The provider is one of the largest that buy transit themselves.
	rank := func(a asID) int { return min(len(g.systems[a].above), 2)*maxASRouters + int(g.systems[a].routers) }
	slices.SortStableFunc(transit, func(a, b asID) int { return cmp.Compare(rank(b), rank(a)) })
	home := pick(d, transit[:1+min(len(transit)/500, 3)])
	var customers []asID
	for _, s := range g.systems[home].sessions {
		if s.rel == customer {
			customers = append(customers, s.as)
		}
	}
	return [2][]asID{{home}, customers}
}

func (g *internet) placeVPs(count int, placement scenario.Placement) {
	d := newDice(g.seed, saltPlacement, 0)
	hosts := g.hostSystems(d, placement)
	for _, turn := range d.Perm(count) {
		r := noRouter
		// Two vantage points share a router only where routers are scarce.
		for try := 0; try < 20 && (r == noRouter || g.gateways[r]); try++ {
			r = pick(d, g.systems[pick(d, hosts[turn%2])].edge)
		}
		g.gateways[r] = true
		g.sources = append(g.sources, source{r, g.links[g.addLink(r, r, 0)].into(r)})
		g.upstream = append(g.upstream, g.systems[g.asOf(r)].above...)
	}
	if g.home = hosts[0][0]; placement == scenario.Internet {
		g.home = g.asOf(g.sources[0].router)
	}
	slices.Sort(g.upstream)
	g.upstream = slices.Compact(g.upstream)
	for slot, a := range g.upstream {
		g.systems[a].slot = int32(slot)
	}
}

// placeDests gives larger ASes more destinations, with a heavy tail. Their order is not yet that of their addresses.
func (g *internet) placeDests(spec scenario.Network) {
	d := newDice(g.seed, saltDests, 0)
	var origins urn[asID]
	for _, a := range g.connectedSystems() {
		origins.add(a, math.Pow(float64(g.systems[a].routers), 0.8)*d.pareto(1, 100, 1.2))
	}
	for range spec.Destinations {
		a := origins.draw(d)
		g.dests = append(g.dests, destination{
			router: pick(d, g.systems[a].edge), as: a, v6: d.chance(spec.IPv6), silent: d.chance(spec.Noise.SilentDestinations),
		})
	}
}

// number gives every interface, vantage point and destination an address, and sorts the destinations by theirs.
func (g *internet) number(n *Network) error {
	need := make([]int, len(g.systems))
	for _, l := range g.links {
		need[g.asOf(l.a)] += 2
	}
	for _, d := range g.dests {
		need[d.as]++
	}
	var err error
	if g.space, err = newAddressSpace(g.seed, need); err != nil {
		return err
	}
	for _, l := range g.links {
		g.numberLink(l)
	}
	for i, s := range g.sources {
		own := g.ifaces[s.gateway+1]
		name := route.VP(fmt.Sprintf("vp%0*d", len(fmt.Sprint(len(g.sources)-1)), i))
		n.VPs = append(n.VPs, VP{name, g.space.addr(own, false), g.space.addr(own, true)})
	}
	byAddr := map[route.Addr]destination{}
	for _, d := range g.dests {
		addr := g.space.addr(g.space.take(d.as), d.v6)
		byAddr[addr], n.Dests = d, append(n.Dests, addr)
	}
	slices.SortFunc(n.Dests, route.Addr.Compare)
	g.addrs, g.destsOf = n.Dests, make([][]int32, len(g.systems))
	for i, addr := range n.Dests {
		d := byAddr[addr]
		g.dests[i], g.destsOf[d.as] = d, append(g.destsOf[d.as], int32(i))
		n.Prefixes = append(n.Prefixes, Prefix{ownPrefix(n.Dests, i), g.systems[d.as].asn})
	}
	for a := range g.systems {
		for _, p := range g.space.prefixes(asID(a)) {
			n.Prefixes = append(n.Prefixes, Prefix{p, g.systems[a].asn})
		}
	}
	slices.SortFunc(n.Prefixes, func(p, q Prefix) int { return p.Prefix.Compare(q.Prefix) })
	n.Prefixes = slices.Compact(n.Prefixes)
	return nil
}

// numberLink numbers both ends from one AS's space, the provider's, as operators do.
// So the first hop inside an AS often maps to its neighbour.
func (g *internet) numberLink(l link) {
	for len(g.ifaces) < 2*int(l.id)+2 {
		g.ifaces = append(g.ifaces, host{})
	}
	g.ifaces[2*l.id], g.ifaces[2*l.id+1] = g.space.take(g.asOf(l.a)), g.space.take(g.asOf(l.a))
}
