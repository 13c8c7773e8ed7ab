package igp

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"strings"
)

// Routers forward hop by hop, and each prefers a way inside the destination's area, then one over the backbone, and only then one
// through an area of its own to the backbone. That is RFC 2328 (16) for OSPF, and RFC 5302 for IS-IS, whose backbone is level 2.

const unreachable = math.MaxInt64

// lane is one direction of a Lane. With no area, it serves all of them in both topologies.
type lane struct {
	Layer
	metric int64
}

// lanesOf also notes their areas and topologies.
func (m *Map) lanesOf(l Link, side int, metric uint32) (lanes []lane) {
	if len(l.Lanes) == 0 {
		return []lane{{metric: max(int64(metric), 1)}}
	}
	for _, n := range l.Lanes {
		if n.Area == Level2 {
			n.Area = Backbone
		}
		m.areas[n.Area], m.six, m.standard = true, m.six || n.Six, m.standard || !n.Six
		lanes = append(lanes, lane{Layer{n.Area, n.Six}, max(int64(n.Metrics[side]), 1)})
	}
	return lanes
}

// goal is a router as the destination, with what the topology may leave open.
type goal struct {
	router int
	// Layer has the area that its address is in.
	Layer
	// nearest says that other areas have only a default route, to their nearest border routers.
	// reckless says that this may be an overloaded one, as it is in FRR.
	nearest, reckless bool
	// alone says that the other border routers of its area do not offer it to the backbone. FRR's do not in IS-IS, and others' do.
	alone bool
}

// table is the distances to a goal over one area's links.
type table struct {
	goal
	over string
	// outer says that those lead only as far as the backbone.
	outer bool
}

// areasOf returns, in order, those in which a router has links.
func (m *Map) areasOf(r int, six bool) (areas []string) {
	for _, i := range m.routers[r].out {
		for _, n := range m.arcs[i].lanes {
			if n.Area != "" && n.Six == six && m.arcs[i].left >= m.since && !slices.Contains(areas, n.Area) {
				areas = append(areas, n.Area)
			}
		}
	}
	slices.Sort(areas)
	return areas
}

// goals returns all that a way between two routers may be bound for. The area of the second may be unknown.
func (m *Map) goals(from, to int, six bool, area string) (goals []goal) {
	areas := m.areasOf(to, six)
	switch {
	case area != "":
		areas = []string{area}
	case slices.Contains(areas, Level1): // a router of both levels has its addresses in both
		areas = []string{Level1}
	case len(areas) == 0:
		areas = []string{Backbone}
	}
	for _, area := range areas {
		goals = append(goals, goal{router: to, Layer: Layer{area, six}})
	}
	// Which routes pass between areas is not read.
	if areas[0] == Level1 && slices.Contains(m.areasOf(to, six), Backbone) {
		goals = append(goals, goal{router: to, Layer: Layer{Level1, six}, alone: true})
	}
	if own := m.areasOf(from, six); !slices.Contains(own, Backbone) && slices.ContainsFunc(own, mayLackRoutes) {
		for _, g := range goals {
			for _, g.reckless = range []bool{false, true} {
				g.nearest = true
				goals = append(goals, g)
			}
		}
	}
	return goals
}

func mayLackRoutes(area string) bool { return area == Level1 || strings.HasSuffix(area, Stub) }

// metric is that of an arc in a table, or zero if it cannot be used there.
func (m *Map) metric(a *arc, t table) int64 {
	next := &m.routers[a.to]
	overloaded := t.Six && next.NoTransit6 || !t.Six && next.NoTransit
	if a.left < m.since || overloaded && a.to != t.router && (!t.reckless || !slices.Contains(m.areasOf(a.to, t.Six), Backbone)) {
		return 0
	}
	for _, n := range a.lanes {
		if n.Area == "" || n.Area == t.over && n.Six == t.Six {
			return n.metric
		}
	}
	return 0
}

// tableOf returns the table by which a router forwards, its rank among those that it would prefer, and the router's distance in it.
func (m *Map) tableOf(r int, g goal) (t table, rank int, distance int64) {
	exact := g
	exact.nearest, exact.reckless = false, false
	for rank, over := range [...]string{g.Area, Backbone} {
		if d := m.distancesIn(table{goal: exact, over: over})[r]; d != unreachable {
			return table{goal: exact, over: over}, rank, d
		}
	}
	distance = unreachable
	for _, over := range m.areasOf(r, g.Six) {
		outer := table{g, over, true}
		if outer.nearest = g.nearest && mayLackRoutes(over); over != Backbone && m.distancesIn(outer)[r] < distance {
			t, distance = outer, m.distancesIn(outer)[r]
		}
	}
	return t, 2, distance
}

// distancesIn is Dijkstra's algorithm, backwards from the goal or from the border routers that lead to it.
func (m *Map) distancesIn(t table) []int64 {
	if d := m.distances[t]; d != nil {
		return d
	}
	d, inner := slices.Repeat([]int64{unreachable}, len(m.routers)), goal{router: t.router, Layer: t.Layer, alone: t.alone}
	switch {
	case t.outer:
		inside, backbone := m.distancesIn(table{goal: inner, over: t.Area}), m.distancesIn(table{goal: inner, over: Backbone})
		for r := range d {
			if backbone[r] != unreachable && (r == t.router || slices.Contains(m.areasOf(r, t.Six), Backbone)) {
				if d[r] = backbone[r]; t.nearest {
					d[r] = 0
				} else if inside[r] != unreachable {
					d[r] = inside[r]
				}
			}
		}
	case t.over != t.Area && !t.alone:
		copy(d, m.distancesIn(table{goal: inner, over: t.Area}))
	default:
		d[t.router] = 0
	}
	next := &frontier{}
	for r, distance := range d {
		if distance != unreachable {
			heap.Push(next, reach{r, distance})
		}
	}
	for next.Len() > 0 {
		at := heap.Pop(next).(reach)
		for _, i := range m.routers[at.router].in {
			a := &m.arcs[i]
			if metric := m.metric(a, t); metric > 0 && at.distance+metric < d[a.from] {
				d[a.from] = at.distance + metric
				heap.Push(next, reach{a.from, d[a.from]})
			}
		}
	}
	if m.distances == nil || len(m.distances) >= mostDistances {
		m.distances = map[table][]int64{}
	}
	m.distances[t] = d
	return d
}

// course returns the arcs of all the ways from a router to a goal. None comes before one that leads to it.
func (m *Map) course(from int, g goal) (arcs []int) {
	type place struct {
		rank     int
		distance int64
	}
	places := map[int]place{}
	for todo := []int{from}; len(todo) > 0; todo = todo[1:] {
		r := todo[0]
		if _, seen := places[r]; seen || r == g.router {
			continue
		}
		t, rank, distance := m.tableOf(r, g)
		if places[r] = (place{rank, distance}); distance == unreachable {
			continue
		}
		d := m.distancesIn(t)
		for _, i := range m.routers[r].out {
			if a := &m.arcs[i]; m.metric(a, t) > 0 && d[a.to] == distance-m.metric(a, t) {
				arcs, todo = append(arcs, i), append(todo, a.to)
			}
		}
	}
	slices.SortFunc(arcs, func(a, b int) int {
		p, q := places[m.arcs[a].from], places[m.arcs[b].from]
		return cmp.Or(q.rank-p.rank, cmp.Compare(q.distance, p.distance), a-b)
	})
	return arcs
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
