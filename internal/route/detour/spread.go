package detour

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// lattice holds every way of one length between two places. Traces that part at a router and meet again after as many
// hops show a balancer, and the way that it sends another flow cannot be known.
type lattice struct {
	places []place
	ways   []way
	// first and last hold by TTL one more than the index of such a place, or 0. latest does so by router.
	first, last [route.MaxHops + 1]int32
	latest      []int32
	// networks holds by TTL the AS that a way must be in, or 0.
	networks [route.MaxHops + 1]route.ASN
}

// place is a router at a TTL of the new route.
type place struct {
	router routerID
	ttl    int
	// next is like lattice.first, for the place after it at its TTL, and earlier for the one before it at its router.
	next, earlier int32
	// goal says that the rest of the route is known from here.
	goal bool
	// anchor is the router at which a way from here is back on the route that was found.
	anchor routerID
	// chance is that of the likeliest way here, which ends with ways[by]. It is 0 if there is none.
	chance float32
	by     int
}

type way struct {
	link     linkID
	from, to int
	open     bool
}

const (
	// mostPlaces bounds the work for one path.
	mostPlaces = 96
	// witnesses is how many traces are asked whether a balancer picks a link.
	witnesses = 32
	// Another flow may leave the old route this many hops sooner than the way that was found, and be back this many later.
	sooner, later = 3, 3
)

func (t *lattice) reset(routers int) {
	for _, p := range t.places {
		t.latest[p.router] = 0
	}
	if len(t.latest) < routers {
		t.latest = make([]int32, 2*routers)
	}
	*t = lattice{places: t.places[:0], ways: t.ways[:0], latest: t.latest}
}

func (t *lattice) place(r routerID, ttl int) int {
	for at := t.latest[r]; at != 0; at = t.places[at-1].earlier {
		if t.places[at-1].ttl == ttl {
			return int(at - 1)
		}
	}
	t.places = append(t.places, place{router: r, ttl: ttl, earlier: t.latest[r], by: none, anchor: none})
	at := int32(len(t.places))
	if t.last[ttl] == 0 {
		t.first[ttl] = at
	} else {
		t.places[t.last[ttl]-1].next = at
	}
	t.last[ttl], t.latest[r] = at, at
	return int(at - 1)
}

func (t *lattice) connect(id linkID, from, to int) {
	if t.ways = append(t.ways, way{link: id, from: from, to: to}); t.places[from].anchor == none {
		t.places[from].anchor = t.places[to].anchor
	}
}

// spread returns the route that walk found, with the equal-cost choices along it.
func (c *composer) spread() Prediction {
	p := Prediction{Route: route.Route{Hops: slices.Clone(c.hops), Stop: c.Old.Stop, Code: c.Old.Code}}
	t := &c.lattice
	t.reset(len(c.routers))
	shift := len(c.hops) - len(c.Old.Hops)
	if c.back == none {
		p.Stop, p.Code = c.end.stop, c.end.code
		if n := len(p.Hops); c.end.twice && n > 0 && n < route.MaxHops {
			p.Hops = append(p.Hops, p.Hops[n-1])
		}
		if len(c.way) > 0 {
			last := c.way[len(c.way)-1]
			t.places[t.place(c.links[last.link].to, last.ttl+int(c.links[last.link].span))].goal = true
		}
	} else {
		for ttl := c.back; ttl < min(c.back+later+1, len(c.at)); ttl++ {
			for _, r := range c.at[ttl] {
				if r != none {
					t.places[t.place(r, ttl+shift)].goal = true
				}
			}
		}
	}
	c.confine(shift)
	first := c.firstFork()
	c.gather(first)
	c.open(first, c.at[first], shift)
	c.fill(&p, shift)
	p.Hops = route.Trim(p.Hops)
	p.Choices = slices.DeleteFunc(p.Choices, func(c Choice) bool { return c.TTL > len(p.Hops) })
	return p
}

// firstFork returns the first TTL after which another flow may leave the old route.
func (c *composer) firstFork() int {
	first := c.first
	for ttl := first - 1; ttl >= max(c.first-sooner, 0); ttl-- {
		if r := c.at[ttl][0]; r != none && 8*int(c.routers[r].turned) >= len(c.visits.of(r)) && c.routers[r].turned > 1 {
			first = ttl
		}
	}
	return first
}

// confine keeps the other ways to the ASes of the one that was found.
func (c *composer) confine(shift int) {
	t := &c.lattice
	for ttl, id := range c.own {
		if id != none && ttl <= c.first {
			t.networks[ttl] = c.links[id].network
		} else if id != none && c.back != none && ttl > c.back {
			t.networks[ttl+shift] = c.links[id].network
		}
	}
	for _, s := range c.way {
		t.networks[s.ttl+1] = c.links[s.link].network
	}
}

// gather works back from the goals to a TTL, along the links that new routes took.
func (c *composer) gather(first int) {
	t, top := &c.lattice, 0
	for _, p := range t.places {
		top = max(top, p.ttl)
	}
	for ttl := top; ttl > first; ttl-- {
		for to := int(t.first[ttl]) - 1; to >= 0; to = int(t.places[to].next) - 1 {
			if t.places[to].goal || c.onMain(t.places[to]) {
				t.places[to].anchor = t.places[to].router
			}
			for _, id := range c.used.of(t.places[to].router) {
				l := &c.links[id]
				from := ttl - int(l.span)
				if l.taken == 0 || from < first || c.TTL > from && c.TTL <= ttl && l.hop.Answers() && l.hop != c.Hop {
					continue
				}
				// A balancer picks among links of one AS. A way through another is some other destination's.
				alike := l.network == 0 || t.networks[ttl] == 0 || l.network == t.networks[ttl]
				// The path has moved, so it is not on the one link that the walk has left, if most others have left it too.
				left := l.abandoned() || l.left > l.taken && len(c.way) == 1 && slices.Contains(c.own, id) && !slices.Contains(c.main, id)
				if alike && !left && len(t.places) < mostPlaces || slices.Contains(c.way, step{id, from}) {
					t.connect(id, t.place(l.from, from), to)
				}
			}
		}
	}
}

// open works forwards from a start, and finds the ways that the path can take and the likeliest to each place.
// At a goal the route goes on as the old one, whose TTLs are less by shift.
func (c *composer) open(first int, start [2]routerID, shift int) {
	t := &c.lattice
	for _, r := range start {
		if r != none {
			t.places[t.place(r, first)].chance = 1
		}
	}
	// The ways were gathered from the far end.
	for i := len(t.ways) - 1; i >= 0; i-- {
		w := &t.ways[i]
		from, to, l := &t.places[w.from], &t.places[w.to], &c.links[w.link]
		if from.chance == 0 || c.refuted(w) {
			continue
		}
		share := float32(l.taken) / float32(len(c.visits.of(l.from)))
		if from.goal || from.ttl < c.first {
			// A balancer that the flow met before sends it the same way again.
			old := from.ttl
			if from.goal {
				old -= shift
			}
			if old+1 < len(c.own) && (c.own[old+1] == w.link || c.passes(old, w.link)) {
				share = 1
			} else if from.goal || c.routers[l.from].turned == 0 {
				continue
			}
		}
		if !l.hop.Answers() {
			share /= float32(int(1) << (4 * min(l.span, 4))) // a router that has been heard only ran out of replies
		}
		if w.open = true; from.chance*share > to.chance {
			to.chance, to.by = from.chance*share, i
		}
	}
}

// fill writes into p the likeliest open way to a goal, and the hops of all the others.
func (c *composer) fill(p *Prediction, shift int) {
	t, best := &c.lattice, none
	for i, pl := range t.places {
		if pl.goal && pl.by != none && (best == none || pl.chance > t.places[best].chance) {
			best = i
		}
	}
	if best == none {
		return
	}
	if c.back != none {
		copy(p.Hops[t.places[best].ttl:], c.Old.Hops[t.places[best].ttl-shift:])
	}
	for at := t.places[best]; at.by != none; at = t.places[t.ways[at.by].from] {
		l := &c.links[t.ways[at.by].link]
		for ttl := at.ttl - int(l.span); ttl < at.ttl; ttl++ {
			p.Hops[ttl] = l.hop
		}
	}
	for i := len(t.ways) - 1; i >= 0; i-- {
		w := &t.ways[i]
		l, to := &c.links[w.link], &t.places[w.to]
		if !w.open || !l.hop.Answers() && l.span > c.quietest(w.to) {
			continue
		}
		for ttl := to.ttl - int(l.span) + 1; ttl <= to.ttl; ttl++ {
			p.offer(ttl, l.hop)
		}
		// Its own hops are choices too, as far as another way takes to come back.
		for ttl := to.ttl + 1; to.goal && c.back != none && ttl <= t.places[best].ttl; ttl++ {
			p.offer(ttl, c.Old.Hops[ttl-shift-1])
		}
	}
	slices.SortFunc(p.Choices, func(a, b Choice) int { return a.TTL - b.TTL })
}

// quietest returns the fewest silent hops that any open way to a place ends with.
func (c *composer) quietest(at int) uint8 {
	least := uint8(route.MaxHops)
	for _, w := range c.lattice.ways {
		if l := &c.links[w.link]; w.open && w.to == at {
			if least = min(least, l.span); l.hop.Answers() {
				return 0
			}
		}
	}
	return least
}

// offer adds a hop to the choices at a TTL.
func (p *Prediction) offer(ttl int, hop route.Addr) {
	if p.Hops[ttl-1] == hop {
		return
	}
	i := slices.IndexFunc(p.Choices, func(c Choice) bool { return c.TTL == ttl })
	if i < 0 {
		i, p.Choices = len(p.Choices), append(p.Choices, Choice{TTL: ttl})
	}
	if c := &p.Choices[i]; !slices.Contains(c.Others, hop) {
		c.Others = append(c.Others, hop)
	}
}

// onMain reports whether a place is on the route that walk found.
func (c *composer) onMain(p place) bool {
	return p.ttl < len(c.main) && c.main[p.ttl] != none && c.links[c.main[p.ttl]].to == p.router
}

// refuted reports whether the latest traces that were headed for the same router show that no balancer picks a way.
// It may cost more and lead to other exits, or have been used only while routers converged.
func (c *composer) refuted(w *way) bool {
	from, to := c.lattice.places[w.from], c.lattice.places[w.to]
	if !c.routers[from.router].forks || to.ttl < len(c.main) && c.main[to.ttl] == w.link && c.onMain(from) {
		return false
	}
	var visits [witnesses]visit
	var links [witnesses]linkID
	seen, took, others := c.common(visits[:0], from.router, &c.comers, to.anchor), 0, links[:0]
	for _, v := range seen {
		if v.link == w.link {
			took++
		} else if !slices.Contains(others, v.link) {
			others = append(others, v.link)
		}
	}
	// A balancer would have given it an even share, and it has about a quarter of that or less.
	return 3*len(seen) >= 4*(len(others)+1)*(1+3*took)
}
