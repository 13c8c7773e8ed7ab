package igp

import (
	"cmp"
	"container/heap"
	"maps"
	"math"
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
	// Unplaced steps end by one of its links, and begin at a router that it does not know.
	Unplaced
)

// way is all the shortest ways between a step's two routers that end as it does.
type way struct {
	fit Fit
	// arcs are in order of distance, and begin at the step's first router.
	arcs []int
	// concealed says that there is a tunnel or silent routers, and not just a link whose address does not show.
	concealed bool
}

// memo remembers ways, and the distances that they came from.
type memo struct {
	mu        sync.Mutex
	ways      map[route.Step]*way
	distances map[int][]int64
}

// These bound a memo at some tens of MiB.
const mostWays, mostDistances = 1 << 17, 256

const unreachable = math.MaxInt64

func (m *Map) usable(a arc, source int) bool {
	return a.left >= m.since && (a.from == source || !m.routers[a.from].NoTransit)
}

// distancesFrom is Dijkstra's algorithm.
func (m *Map) distancesFrom(source int) []int64 {
	if d := m.distances[source]; d != nil {
		return d
	}
	d := slices.Repeat([]int64{unreachable}, len(m.routers))
	d[source] = 0
	for next := (&frontier{{source, 0}}); next.Len() > 0; {
		at := heap.Pop(next).(reach)
		for _, i := range m.routers[at.router].out {
			if a := m.arcs[i]; m.usable(a, source) && at.distance+a.metric < d[a.to] {
				d[a.to] = at.distance + a.metric
				heap.Push(next, reach{a.to, d[a.to]})
			}
		}
	}
	if m.distances == nil || len(m.distances) >= mostDistances {
		m.distances = map[int][]int64{}
	}
	m.distances[source] = d
	return d
}

type reach struct {
	router   int
	distance int64
}

type frontier []reach

func (f frontier) Len() int           { return len(f) }
func (f frontier) Less(i, j int) bool { return f[i].distance < f[j].distance }
func (f frontier) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *frontier) Push(r any)        { *f = append(*f, r.(reach)) }
func (f *frontier) Pop() (r any) {
	r, *f = (*f)[len(*f)-1], (*f)[:len(*f)-1]
	return r
}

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
	d := m.distancesFrom(from)
	shortest := func(arcs []int) []int {
		return slices.DeleteFunc(slices.Clone(arcs), func(i int) bool {
			a := m.arcs[i]
			return !m.usable(a, from) || d[a.from] == unreachable || d[a.from]+a.metric != d[a.to]
		})
	}
	w := &way{fit: Hidden, arcs: shortest(last), concealed: m.tunnels[s.To]}
	if len(w.arcs) == 0 {
		return &way{fit: Contradicted}
	} else if isPort && slices.ContainsFunc(w.arcs, func(i int) bool { return m.arcs[i].from == from }) {
		return &way{fit: Direct}
	}
	seen := map[int]bool{from: true}
	for i := 0; i < len(w.arcs); i++ {
		if r := m.arcs[w.arcs[i]].from; !seen[r] {
			seen[r], w.arcs, w.concealed = true, append(w.arcs, shortest(m.routers[r].in)...), true
		}
	}
	slices.SortFunc(w.arcs, func(a, b int) int { return cmp.Or(cmp.Compare(d[m.arcs[a].from], d[m.arcs[b].from]), a-b) })
	return w
}

// Fit says what the topology makes of a step.
func (m *Map) Fit(s route.Step) Fit { return m.way(s).fit }

// flow visits a way's arcs with the share of its flows that comes to each, if routers split them evenly. It goes on where visit says so.
func (m *Map) flow(w *way, visit func(arc int, share float64) (passes bool)) {
	if len(w.arcs) == 0 {
		return
	}
	choices, at := map[int]float64{}, map[int]float64{m.arcs[w.arcs[0]].from: 1}
	for _, i := range w.arcs {
		choices[m.arcs[i].from]++
	}
	for _, i := range w.arcs {
		a := m.arcs[i]
		if share := at[a.from] / choices[a.from]; visit(i, share) {
			at[a.to] += share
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

// inOrder keeps the steps from one router together, which spares distances.
func (m *Map) inOrder(steps Steps) []route.Step {
	return slices.SortedFunc(maps.Keys(steps), func(a, b route.Step) int { return cmp.Or(m.routerOf[a.From]-m.routerOf[b.From], a.Compare(b)) })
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
