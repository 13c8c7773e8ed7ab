package network

import (
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// groupID numbers the groups. Each AS's own number is that of its plain group, which it announces to all.
type groupID int32

// group is the prefixes of one origin that are announced alike.
type group struct {
	origin asID
	// via is a chain of providers, from the origin's upwards. While its session with the next one is up, an AS on the
	// chain announces the group to no other provider.
	via []asID
}

// splitShows is the measured share of vantage points from which two prefixes drawn into different groups take
// different AS paths. From the others, both announcements lead the same way.
const splitShows = 0.55

// splitOrigins sorts each origin's destinations into groups, so that two of them take different AS paths from one
// vantage point with the given chance. A Chinese restaurant process gives the sizes: one large group and some small.
func (g *internet) splitOrigins(chance float64) {
	for a := range g.systems {
		g.groups = append(g.groups, group{origin: asID(a)})
	}
	apart := min(chance/splitShows, 1)
	for a, dests := range g.destsOf {
		d, first := newDice(g.seed, saltGroups, uint64(a)), len(g.groups)
		// The order of the addresses must not tell which are in the largest group.
		order := d.Perm(len(dests))
		for n, i := range order {
			dest := &g.dests[dests[i]]
			switch {
			case n == 0:
				dest.group = groupID(a)
			case d.chance(apart / (apart + float64(n)*(1-apart))):
				dest.group = g.groupVia(asID(a), g.drawChain(d, asID(a)), first)
			default:
				dest.group = g.dests[dests[order[d.IntN(n)]]].group
			}
		}
	}
}

// groupVia returns the origin's group with this chain, which is new unless it is among those from first on.
func (g *internet) groupVia(origin asID, via []asID, first int) groupID {
	if len(via) == 0 {
		return groupID(origin)
	}
	if i := slices.IndexFunc(g.groups[first:], func(o group) bool { return slices.Equal(o.via, via) }); i >= 0 {
		return groupID(first + i)
	}
	g.groups = append(g.groups, group{origin, via})
	return groupID(len(g.groups) - 1)
}

// drawChain climbs from an origin past the first AS that has a choice of providers, and sometimes further, as
// communities let an origin ask. It is empty if there is no choice anywhere.
func (g *internet) drawChain(d dice, at asID) (via []asID) {
	chosen := 0
	for chosen == 0 || d.chance(0.5) {
		providers := g.providersOf(at)
		if len(providers) == 0 {
			break
		}
		at = pick(d, providers)
		if via = append(via, at); len(providers) > 1 {
			chosen = len(via)
		}
	}
	return via[:chosen]
}

// providersOf returns the providers through which an AS reaches the clique.
func (t *topology) providersOf(a asID) (providers []asID) {
	for _, n := range t.systems[a].sessions {
		if n.rel == provider && t.systems[n.as].connected {
			providers = append(providers, n.as)
		}
	}
	return providers
}

// ownPrefix returns the largest prefix, up to the usual /24 or /48, that holds one of the sorted destinations alone.
func ownPrefix(dests []route.Addr, i int) netip.Prefix {
	ip := dests[i].IP()
	p := netip.PrefixFrom(ip, 48)
	if ip.Is4() {
		p = netip.PrefixFrom(ip, 24)
	}
	for i > 0 && p.Contains(dests[i-1].IP()) || i+1 < len(dests) && p.Contains(dests[i+1].IP()) {
		p = netip.PrefixFrom(ip, p.Bits()+1)
	}
	return p.Masked()
}
