package igp

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
)

// Fit says what the topology makes of a step.
type Fit uint8

const (
	// Outside steps do not pass between its routers.
	Outside Fit = iota
	// Direct steps show one link, which is a shortest way.
	Direct
	// Hidden steps cross links that they do not show.
	Hidden
	// Contradicted steps end by a link that no shortest way does.
	Contradicted
	// Unplaced steps end by one of its links, and begin at a router that it does not know, or in an area from which it knows no way there.
	Unplaced
)

// way is all the shortest ways between a step's two routers that end as it does.
type way struct {
	fit Fit
	// courses has the arcs under each thing that the topology leaves open. Each is in order, and begins at the step's first router.
	courses [][]int
	// arcs has those of them all.
	arcs []int
	// concealed says that there is a tunnel or silent routers, and not just a link whose address does not show.
	concealed bool
}

// memo remembers ways, and the distances that they came from.
type memo struct {
	mu        sync.Mutex
	ways      map[route.Step]*way
	distances map[table][]int64
}

// These bound a memo at some tens of MiB.
const mostWays, mostDistances = 1 << 17, 256

func (m *Map) way(s route.Step) *way {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ways == nil || len(m.ways) >= mostWays {
		m.ways = map[route.Step]*way{}
	}
	if m.ways[s] == nil {
		m.ways[s] = m.findWay(s)
	}
	return m.ways[s]
}

func (m *Map) findWay(s route.Step) *way {
	from, begins := m.routerOf[s.From]
	to, ends := m.routerOf[s.To]
	last, isPort := m.arriving[s.To]
	switch {
	case ends && !begins && (isPort || m.tunnels[s.To]):
		return &way{fit: Unplaced}
	case !ends || !begins || from == to:
		return &way{fit: Outside}
	case !isPort:
		last = m.routers[to].in
	}
	w, routed := &way{fit: Hidden, concealed: m.tunnels[s.To]}, false
	six := m.six && (!m.standard || !s.To.IP().Is4()) // with no topology of its own, IPv6 shares IPv4's or rides its tunnels
	try := func(goals []goal) {
		for _, g := range goals {
			course := m.course(from, g)
			if routed = routed || len(course) > 0; len(course) > 0 {
				if course = m.endingBy(course, to, last); len(course) > 0 {
					w.courses, w.arcs = append(w.courses, course), append(w.arcs, course...)
				}
			}
		}
	}
	// A packet that shows a port may be bound for any area beyond it.
	if try(m.goals(from, to, six, m.routers[to].Area)); len(w.arcs) == 0 && isPort && m.routers[to].Area != "" {
		try(m.goals(from, to, six, ""))
	}
	switch {
	case !routed && len(m.areas) > 1: // the areas may be joined by routes that are not the IGP's own
		return &way{fit: Unplaced}
	case len(w.arcs) == 0:
		return &way{fit: Contradicted}
	case isPort && slices.ContainsFunc(w.arcs, func(i int) bool { return m.arcs[i].from == from && m.arcs[i].to == to }):
		return &way{fit: Direct}
	}
	w.arcs = slices.Compact(slices.Sorted(slices.Values(w.arcs)))
	w.concealed = w.concealed || slices.ContainsFunc(w.arcs, func(i int) bool { return m.arcs[i].from != from })
	return w
}

// endingBy keeps the arcs of a course that lead to some of those into its last router.
func (m *Map) endingBy(course []int, to int, last []int) (kept []int) {
	leads := map[int]bool{}
	for _, i := range slices.Backward(course) {
		if a := m.arcs[i]; a.to == to && slices.Contains(last, i) || leads[a.to] {
			leads[a.from], kept = true, append(kept, i)
		}
	}
	slices.Reverse(kept)
	return kept
}

// Fit says what the topology makes of a step.
func (m *Map) Fit(s route.Step) Fit { return m.way(s).fit }

// flow visits a way's arcs with the share of its flows that comes to each, if routers split them evenly. It goes on where visit says so.
func (m *Map) flow(w *way, visit func(arc int, share float64) (passes bool)) {
	for _, course := range w.courses {
		choices, at := map[int]float64{}, map[int]float64{m.arcs[course[0]].from: 1 / float64(len(w.courses))}
		for _, i := range course {
			choices[m.arcs[i].from]++
		}
		for _, i := range course {
			a := m.arcs[i]
			if share := at[a.from] / choices[a.from]; visit(i, share) {
				at[a.to] += share
			}
		}
	}
}

// share returns how much of a step's flows cross a spot unseen.
func (m *Map) share(s route.Step, spot Spot) float32 {
	w, share := m.way(s), 0.0
	if !slices.ContainsFunc(w.arcs, func(i int) bool { return spot[i] }) {
		return 0
	}
	m.flow(w, func(i int, part float64) bool {
		if spot[i] {
			share += part
		}
		return !spot[i]
	})
	return float32(share) // which rounds the whole to 1
}

// Steps is how many paths take each of the steps that end at a map's hops.
type Steps map[route.Step]int

// inOrder keeps the steps to one router together, which spares distances.
func (m *Map) inOrder(steps Steps) []route.Step {
	return slices.SortedFunc(maps.Keys(steps), func(a, b route.Step) int { return cmp.Or(m.routerOf[a.To]-m.routerOf[b.To], a.Compare(b)) })
}

// Crossings returns those of some steps that cross a spot unseen.
func (m *Map) Crossings(steps Steps, spot Spot) (all route.Crossings) {
	for _, s := range m.inOrder(steps) {
		if share := m.share(s, spot); share > 0 {
			all = append(all, route.Crossing{Step: s, Share: share})
		}
	}
	return all.Sorted()
}

// Survey returns the paths of some steps by their fit, and the steps that are contradicted.
func (m *Map) Survey(steps Steps) (paths map[Fit]int, contradicted route.Crossings) {
	paths = map[Fit]int{}
	for _, s := range m.inOrder(steps) {
		if paths[m.Fit(s)] += steps[s]; m.Fit(s) == Contradicted {
			contradicted = append(contradicted, route.Crossing{Step: s, Share: 1})
		}
	}
	return paths, contradicted.Sorted()
}

// Hop is a router that a step does not show.
type Hop struct {
	Router string
	// Addr is the one by which flows come to it, if that is known and they all do. Share is the part of them that crosses it.
	Addr  route.Addr
	Share float64
}

// Between returns the routers between a step's two hops, nearest first.
func (m *Map) Between(s route.Step) (hops []Hop) {
	place := map[int]int{}
	m.flow(m.way(s), func(i int, share float64) bool {
		a := m.arcs[i]
		if at, seen := place[a.to]; seen {
			if hops[at].Share += share; hops[at].Addr != a.port {
				hops[at].Addr = route.Silent
			}
		} else if a.to != m.routerOf[s.To] {
			place[a.to], hops = len(hops), append(hops, Hop{m.routers[a.to].called(), a.port, share})
		}
		return true
	})
	return hops
}
