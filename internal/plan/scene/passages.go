package scene

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

// A passage is a run of hops that an event's paths lost together. The fault is at one of them, and nothing says which.
// So a repair shows only on a route that has them all.

// passages holds them by their first hop.
type passages map[route.Addr]*passage

// passage counts the lessons that lost a hop first, and how many of those lost each hop.
type passage struct {
	lessons int
	lost    map[route.Addr]int
	// looped counts those that went round in circles.
	looped int
}

func (ps *passages) at(first route.Addr) *passage {
	if *ps == nil {
		*ps = passages{}
	}
	if (*ps)[first] == nil {
		(*ps)[first] = &passage{lost: map[route.Addr]int{}}
	}
	return (*ps)[first]
}

// learn passes over a path that took another way and then went dark. Something else may have cost it its hops, and the fault lies further on.
func (ps *passages) learn(c *cause.Change) {
	if c.New.Stop != route.Dark || c.Zone.Join.Answers() || c.Dark() {
		ps.add(c)
	}
}

func (ps *passages) add(c *cause.Change) {
	lost := c.Left()
	if len(lost) == 0 {
		return
	}
	p := ps.at(lost[0])
	p.lessons++
	loops := c.New.Stop == route.Loop
	if loops {
		p.looped++
	}
	// A path that only gained hops, or lost silent ones, has lost the way between two that it kept.
	// So has one that loops: once routers agree, a detour soon leads back to the hops beyond.
	if (loops || !slices.Contains(c.Zone.Old, lost[0])) && c.Zone.Branch.Answers() && c.Zone.Branch != lost[0] {
		p.lost[c.Zone.Branch]++
	}
	for _, hop := range lost {
		p.lost[hop]++
	}
}

func (ps *passages) absorb(from passages) {
	for first, o := range from {
		p := ps.at(first)
		p.lessons, p.looped = p.lessons+o.lessons, p.looped+o.looped
		for hop, n := range o.lost {
			p.lost[hop] += n
		}
	}
}

// LoopsBefore reports whether most of the lessons that lost a hop first went round in circles.
func (e *Footprint) LoopsBefore(first route.Addr) bool {
	p := e.passages[first]
	return p != nil && 2*p.looped > p.lessons
}

// OpensAt reports whether a passage begins at a hop, and a route has every hop that nearly all its lessons lost.
// A hop that most lessons lost only after another begins none, since a way round the fault may lead there too.
// Nor does one with far fewer lessons than another. Those may be another event's moves.
func (e *Footprint) OpensAt(first route.Addr, has func(route.Addr) bool) bool {
	if len(e.passages) == 0 {
		for _, z := range route.Moves(e.Example.Old, e.Example.New) {
			if slices.ContainsFunc(e.sites, func(q *Site) bool { return q.Cell.Has(z) }) {
				e.passages.add(&cause.Change{Sighting: e.Example, Zone: z})
			}
		}
	}
	p := e.passages[first]
	if p == nil || 4*p.lessons <= e.left[first] {
		return false
	}
	for hop, n := range p.lost {
		if 4*n >= 3*p.lessons && !has(hop) {
			return false
		}
	}
	for _, o := range e.passages {
		if o.lessons > 16*p.lessons {
			return false
		}
	}
	return true
}
