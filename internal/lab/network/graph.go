package network

import (
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// asID numbers the ASes so that every provider comes before its customers.
type asID int32

const noAS asID = -1

// asGraph is the Internet's business relationships, before there are any routers.
type asGraph struct {
	nodes []asNode
	// transit lists pairs of provider and customer.
	transit, peerings [][2]asID
}

type asNode struct {
	asn    route.ASN
	region int
	// size is the number of routers, relative to the others until fit has run.
	size float64
	// top marks the clique of ASes that all peer with each other and buy from no one.
	top bool
}

const (
	// firstASN starts a range that is reserved, so that a made-up AS is not mistaken for a real one.
	firstASN = 65552
	// maxASRouters bounds the square tables of shortest paths.
	maxASRouters = 2000
)

// graphMaker draws a hierarchy of four tiers: the clique, large and small transit ASes, and stubs.
type graphMaker struct {
	asGraph
	dice
	joined map[[2]asID]bool
}

// tier holds the ASes of one tier for each region, weighted by size.
type tier [regions]urn[asID]

func generateGraph(seed uint64, routers int) *asGraph {
	m := graphMaker{dice: newDice(seed, saltGraph, 0), joined: map[[2]asID]bool{}}
	count := max(routers/10, 14)
	// A smaller Internet has fewer large ASes, and smaller ones.
	scale := min(math.Sqrt(float64(routers)/200_000), 1.4)
	var top, large, small tier
	for range max(int(14*scale), 3) {
		a := m.add(&top, m.pareto(600, 1400, 1)*scale, true)
		for b := range a {
			m.join(&m.peerings, a, b)
		}
	}
	for range max(count/80, 3) {
		a := m.add(&large, m.pareto(100, 800, 1.2)*math.Sqrt(scale), false)
		for range m.between(2, 4) {
			m.buy(a, &top)
		}
		for range 2 + int(m.nodes[a].size)/40 {
			m.join(&m.peerings, a, m.from(&large, a))
		}
	}
	for range max(count/9, 3) {
		a := m.add(&small, m.pareto(9, 150, 1.3), false)
		for range m.between(1, 3) {
			m.buy(a, pick(m.dice, []*tier{&top, &large, &large, &large}))
		}
		for range m.between(0, 4) {
			m.join(&m.peerings, a, m.from(&small, a))
		}
	}
	for len(m.nodes) < count {
		a := m.add(nil, m.pareto(2, 120, 1.3), false)
		for range pick(m.dice, []int{1, 1, 2, 2, 2, 3}) {
			m.buy(a, pick(m.dice, []*tier{&top, &large, &large, &large, &small, &small, &small}))
		}
	}
	for a, n := range m.Perm(count) {
		m.nodes[a].asn = route.ASN(firstASN + n)
	}
	return &m.asGraph
}

func (m *graphMaker) add(t *tier, size float64, top bool) asID {
	a, node := asID(len(m.nodes)), asNode{region: m.IntN(regions), size: size, top: top}
	m.nodes = append(m.nodes, node)
	for region := 0; t != nil && region < regions; region++ {
		weight := size
		if region != node.region && !top {
			weight /= 40
		}
		t[region].add(a, weight)
	}
	return a
}

func (m *graphMaker) from(t *tier, near asID) asID { return t[m.nodes[near].region].draw(m.dice) }

func (m *graphMaker) buy(customer asID, t *tier) { m.join(&m.transit, m.from(t, customer), customer) }

func (m *graphMaker) join(list *[][2]asID, a, b asID) {
	if key := pairOf(a, b); a != b && !m.joined[key] {
		m.joined[key] = true
		*list = append(*list, [2]asID{a, b})
	}
}

func pairOf(a, b asID) [2]asID { return [2]asID{min(a, b), max(a, b)} }

// fit returns each AS's number of routers: at least one, in proportion to its size, and total in all.
func (g *asGraph) fit(total int) []int {
	counts := slices.Repeat([]int{1}, len(g.nodes))
	for left := total - len(counts); left > 0; {
		sum := 0.0
		for a, node := range g.nodes {
			if counts[a] < maxASRouters {
				sum += node.size
			}
		}
		if sum == 0 {
			break
		}
		owed, rate := 0.5, float64(left)/sum
		for a, node := range g.nodes {
			if counts[a] < maxASRouters {
				owed += node.size * rate
				more := min(int(owed), maxASRouters-counts[a], left)
				counts[a], left, owed = counts[a]+more, left-more, owed-math.Floor(owed)
			}
		}
	}
	return counts
}
