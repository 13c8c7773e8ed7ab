package network

import (
	"cmp"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

type (
	routerID int32
	linkID   int32
	// iface is one end of a link: twice its id, plus 1 for the end at router b.
	iface int32
)

const (
	noRouter routerID = -1
	noLink   linkID   = -1

	regions         = 6
	citiesPerRegion = 20
)

func (i iface) link() linkID { return linkID(i / 2) }

// trait is a router's habit.
type trait uint8

const (
	silent trait = 1 << iota
	rationed
	perFlow
	perPacket
	// sourceRouted picks the next AS for the packets that enter its own there, by their source.
	sourceRouted
)

type router struct {
	as     asID
	city   uint8
	traits trait
}

// link joins two routers. Its weight is 0 between ASes, and a is then the provider's router.
// The link of a vantage point has a == b.
type link struct {
	id     linkID
	a, b   routerID
	weight uint16
}

// into returns the end of the link at r.
func (l link) into(r routerID) iface {
	if r == l.a {
		return iface(2 * l.id)
	}
	return iface(2*l.id + 1)
}

// other returns the router at the far end from r.
func (l link) other(r routerID) routerID { return l.a + l.b - r }

// system is an AS with its routers, which are numbered from first on.
type system struct {
	first   routerID
	routers int32
	// slot numbers the ASes that are a vantage point's own or above it. It is -1 for the others.
	slot int32
	// hidden and labelled say that it carries transit in MPLS tunnels that hide their hops, or that show labels.
	hidden, labelled bool
	asn              route.ASN
	pops             []pop
	// edge holds the routers that hosts hang on.
	edge     []routerID
	links    []linkID
	sessions []session
	// above holds the AS itself, its providers, theirs and so on, sorted.
	above     []asID
	customers int
	// connected says that a route leads to the clique, and so to every other such AS.
	connected bool
}

// pop is a site: two core routers, aggregation routers on both, and access routers behind those.
type pop struct {
	city uint8
	core [2]routerID
	// border holds the routers that links to other ASes may end on.
	border []routerID
}

// relation is what a neighbour is to an AS, in the order in which its routes are preferred.
type relation uint8

const (
	customer relation = iota
	peer
	provider
)

// session is an AS's side of its relationship with a neighbour.
type session struct {
	as  asID
	rel relation
	// back is the index of the other side among the neighbour's sessions.
	back  uint16
	links []linkID
}

// topology is the network as it is when nothing has happened.
type topology struct {
	cities  [regions * citiesPerRegion][2]float64
	systems []system
	routers []router
	links   []link
}

// IGP weights inside a site. Weights between sites follow distance.
const (
	coreWeight        = 1
	aggregationWeight = 4
	accessWeight      = 8
)

func buildTopology(seed uint64, g *asGraph, routers int) *topology {
	t, d := &topology{systems: make([]system, len(g.nodes))}, newDice(seed, saltRouters, 0)
	for c := range t.cities {
		region := c / citiesPerRegion
		t.cities[c] = [2]float64{float64(region%3)*5500 + d.Float64()*3000, float64(region/3)*5500 + d.Float64()*3000}
	}
	for a, count := range g.fit(routers) {
		t.systems[a] = system{first: routerID(len(t.routers)), routers: int32(count), slot: -1, asn: g.nodes[a].asn}
		t.buildSystem(d, asID(a), g.nodes[a])
	}
	// The order of an AS's sessions breaks ties between routes, so it must not follow the neighbours' sizes.
	edges := slices.Concat(g.transit, g.peerings)
	for _, i := range d.Perm(len(edges)) {
		t.connect(d, edges[i][0], edges[i][1], i < len(g.transit))
	}
	for a := range t.systems {
		s := &t.systems[a]
		s.above, s.connected = []asID{asID(a)}, g.nodes[a].top
		for _, n := range s.sessions {
			if p := &t.systems[n.as]; n.rel == provider {
				s.above, s.connected = append(s.above, p.above...), s.connected || p.connected
				p.customers++
			}
		}
		slices.Sort(s.above)
		s.above = slices.Clone(slices.Compact(s.above))
	}
	return t
}

func (t *topology) km(a, b uint8) float64 {
	dx, dy := t.cities[a][0]-t.cities[b][0], t.cities[a][1]-t.cities[b][1]
	return math.Sqrt(dx*dx + dy*dy)
}

func (t *topology) asOf(r routerID) asID { return t.routers[r].as }

// isAbove reports whether a is b, or provides for it at any remove.
func (t *topology) isAbove(a, b asID) bool {
	_, ok := slices.BinarySearch(t.systems[b].above, a)
	return ok
}

func (t *topology) addLink(a, b routerID, weight uint16) linkID {
	l := link{linkID(len(t.links)), a, b, weight}
	t.links = append(t.links, l)
	if weight > 0 {
		s := &t.systems[t.asOf(a)]
		s.links = append(s.links, l.id)
	}
	return l.id
}

func (t *topology) backboneWeight(a, b routerID) uint16 {
	return 10 + uint16(t.km(t.routers[a].city, t.routers[b].city)/50)
}

func (t *topology) buildSystem(d dice, a asID, node asNode) {
	s := &t.systems[a]
	left := int(s.routers)
	sites := max(min(1+left/16, int(1.2*math.Sqrt(float64(left)))), 1)
	abroad := min(float64(left)/1500, 0.3)
	if node.top {
		abroad = 1
	}
	// Some ASes run two planes side by side, and some bundle links. Both give routers equal-cost next hops.
	twin, bundles := d.chance(0.7), d.chance(0.85)
	for ; sites > 0; sites-- {
		region := node.region
		if d.chance(abroad) {
			region = d.IntN(regions)
		}
		// A few cities in each region attract most sites.
		city := uint8(region*citiesPerRegion + int(citiesPerRegion*d.Float64()*d.Float64()))
		p := t.buildPop(d, a, city, left/sites, bundles)
		left -= left / sites
		t.joinBackbone(d, s, p, twin, bundles)
		s.pops = append(s.pops, p)
	}
}

func (t *topology) buildPop(d dice, a asID, city uint8, count int, bundles bool) pop {
	s, first := &t.systems[a], routerID(len(t.routers))
	t.routers = append(t.routers, slices.Repeat([]router{{as: a, city: city}}, count)...)
	p := pop{city: city, core: [2]routerID{first, first + routerID(min(1, count-1))}}
	if count > 1 {
		for range width(d, bundles && count > 4) {
			t.addLink(p.core[0], p.core[1], coreWeight)
		}
	}
	if count <= 2 {
		s.edge = append(s.edge, p.core[1])
	}
	var aggregation []routerID
	for r := first + 2; r < first+routerID(count); r++ {
		s.edge = append(s.edge, r)
		if len(aggregation) < max(2, (count-2)/2) {
			for range width(d, bundles && count > 4) {
				t.addLink(r, p.core[0], aggregationWeight)
				t.addLink(r, p.core[1], aggregationWeight)
			}
			aggregation = append(aggregation, r)
			continue
		}
		i := d.IntN(len(aggregation))
		t.addLink(r, aggregation[i], accessWeight)
		t.addLink(r, aggregation[(i+1)%len(aggregation)], accessWeight+uint16(d.IntN(3)/2))
	}
	p.border = slices.Concat(aggregation, slices.Repeat(p.core[:], 1+len(aggregation)/4))
	return p
}

// width returns how many parallel links join two routers.
func width(d dice, bundles bool) int {
	if bundles && d.chance(0.7) {
		return pick(d, []int{2, 2, 2, 3})
	}
	return 1
}

// joinBackbone links a new site to the nearest earlier ones and to one far off, so that no one failure parts the AS.
func (t *topology) joinBackbone(d dice, s *system, p pop, twin, bundles bool) {
	near := slices.Clone(s.pops)
	slices.SortStableFunc(near, func(x, y pop) int { return cmp.Compare(t.km(x.city, p.city), t.km(y.city, p.city)) })
	if len(near) > 4 {
		near = append(near[:3], pick(d, near[3:]))
	}
	for i, q := range near {
		links := width(d, bundles)
		for plane := range 2 {
			for j := 0; j < links && (twin || len(near) == 1 || plane == i%2); j++ {
				t.addLink(p.core[plane], q.core[plane], t.backboneWeight(p.core[0], q.core[0]))
			}
		}
	}
}

// connect makes b a customer or a peer of a.
func (t *topology) connect(d dice, a, b asID, transit bool) {
	x, y := &t.systems[a], &t.systems[b]
	ours, theirs := session{as: b, rel: peer, back: uint16(len(y.sessions))}, session{as: a, rel: peer, back: uint16(len(x.sessions))}
	if transit {
		ours.rel, theirs.rel = customer, provider
	}
	sites := min(len(x.pops), len(y.pops))
	count := min(d.between(1+sites/5, 1+sites/2), 10)
	if transit && count == 1 && y.routers > 1 && d.chance(0.3) {
		count = 2
	}
	for range count {
		from, to := t.meet(d, a, b)
		ours.links = append(ours.links, t.addLink(from, to, 0))
	}
	theirs.links = ours.links
	x.sessions, y.sessions = append(x.sessions, ours), append(y.sessions, theirs)
}

// meet picks routers for a link between two ASes: at any site of the smaller, and the other's nearest to it.
func (t *topology) meet(d dice, a, b asID) (routerID, routerID) {
	x, y := &t.systems[a], &t.systems[b]
	if len(x.pops) > len(y.pops) {
		to, from := t.meet(d, b, a)
		return from, to
	}
	p := pick(d, x.pops)
	q := slices.MinFunc(y.pops, func(q, r pop) int { return cmp.Compare(t.km(q.city, p.city), t.km(r.city, p.city)) })
	return pick(d, p.border), pick(d, q.border)
}
