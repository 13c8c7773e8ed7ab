package detour

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
)

// voters is how many traces decide a path's next hop at a router.
const voters = 9

// composer puts one path's new route together, router by router. Routers forward by destination, so at each it goes
// the way of the traces most like it: those that shared the furthest router of its old route.
type composer struct {
	*model
	Path
	// own holds the old route's links by TTL, and at the routers that answered, under the two names each may have.
	own []linkID
	at  [][2]routerID
	// probed is the router that a probe of the path met, if only traces through it are to be followed.
	probed routerID

	// hops is the route so far. It leaves the old one after TTL first, and is back for good at the old TTL back.
	hops        []route.Addr
	first, back int
	end         link
	// main holds by TTL the link that ends there, or none.
	main []linkID
	// way holds the links of the route that were taken from traces.
	way []step
	// agreed is how many of them all the traces like this path took. They are what is left if the way on is unknown.
	agreed int
	// weakest is the link on the way that the fewest traces bear out.
	weakest int32

	lattice lattice
}

// step is a link that begins after a TTL.
type step struct {
	link linkID
	ttl  int
}

var composers = sync.Pool{New: func() any { return new(composer) }}

func (m *model) composer(p Path) *composer {
	c := composers.Get().(*composer)
	c.model, c.Path, c.probed = m, p, none
	c.own = m.appendLinks(c.own[:0], p.VP, p.Old.Hops)
	c.at = c.at[:0]
	for ttl, l := range c.own {
		at := [2]routerID{none, none}
		if l != none {
			at[0] = m.links[l].to
		}
		if ttl+1 < len(c.own) && c.own[ttl+1] != none {
			if from := m.links[c.own[ttl+1]].from; from != at[0] {
				at = [2]routerID{from, at[0]}
			}
		}
		c.at = append(c.at, at)
	}
	for ttl := 1; ttl < len(c.own); ttl++ {
		if prev, id := c.own[ttl-1], c.own[ttl]; prev != none && id != none && m.links[prev].to != m.links[id].from {
			if copied, ok := m.copies[follower{m.links[prev].to, id}]; ok {
				c.own[ttl] = copied
			}
		}
	}
	return c
}

func (c *composer) release() {
	c.model, c.Path = nil, Path{}
	composers.Put(c)
}

// predict returns the route, unless the traces show no way off the old one, or the path's probe met another.
func (c *composer) predict() (Prediction, bool) {
	probed := linkID(none)
	if c.TTL > 0 {
		if p, ok := c.agreeing(); ok {
			return p, true
		}
		probed = c.find(c.scopeOf(c.VP).key(c.Hop))
	}
	if probed != none && c.Hop.Answers() {
		c.probed = c.links[probed].to
		if p, ok := c.agreeing(); ok {
			return p, true
		}
	}
	ttl := c.TTL
	c.TTL, c.probed = 0, none
	p, ok := c.agreeing()
	// The probe that proved a move often came while routers disagreed, and went round a loop. Then it met a hop that
	// the traces know from elsewhere, or one beyond the route's end. Any other shows a way that no trace has taken.
	if !ok || ttl > 0 && probed == none && ttl <= len(p.Hops) && !c.Old.Crosses(c.Hop) {
		return Prediction{}, false
	}
	return p, true
}

// agreeing returns the first route found that agrees with the path's probe, if there was one.
func (c *composer) agreeing() (Prediction, bool) {
	for _, z := range [...]zeal{wary, eager, rash} {
		if c.walk(z) {
			if p := c.spread(); c.TTL == 0 || p.Expect(c.TTL) == c.Hop {
				p.CheckedTTL = c.TTL
				return p, true
			}
		}
	}
	return Prediction{}, false
}

// zeal is how readily a walk leaves the old route for the first time.
type zeal uint8

const (
	// wary leaves where most of the traces like the path do, and eager where any does.
	wary zeal = iota
	eager
	// rash needs no trace that is like it, and leaves where most of all do.
	rash
)

// walk follows the old route wherever the traces do not leave it, and reports whether they did.
func (c *composer) walk(z zeal) bool {
	c.hops, c.way, c.first, c.back, c.end = c.hops[:0], c.way[:0], none, 0, link{}
	c.weakest, c.main = math.MaxInt32, append(c.main[:0], c.own[0])
	for ttl := 0; ttl < len(c.own); ttl++ {
		if l := c.turn(ttl, z); l != none {
			if z = wary; c.first == none {
				c.first = ttl
			}
			if ttl = c.stray(ttl, l) - 1; ttl < 0 {
				if c.back = none; !c.end.stop.Broken() && c.agreed < len(c.way) {
					c.hops, c.way = c.hops[:c.way[c.agreed].ttl], c.way[:c.agreed]
				}
				break
			}
			c.back = ttl + 1
		} else if ttl < len(c.Old.Hops) {
			c.hops, c.main = append(c.hops, c.Old.Hops[ttl]), append(c.main, c.own[ttl+1])
		}
	}
	return c.first != none && max(len(c.hops), len(c.Old.Hops)) <= route.MaxHops
}

// turn returns the link by which the path leaves its old route after a TTL, or none.
func (c *composer) turn(ttl int, z zeal) linkID {
	if hop := c.Old.At(ttl); hop.Answers() && hop == c.Old.At(ttl+1) && c.own[ttl+1] != none && !c.links[c.own[ttl+1]].abandoned() {
		return none // the router answers again before it sends the packet on
	}
	own, shut := linkID(none), false
	if ttl+1 < len(c.own) {
		if own = c.own[ttl+1]; own != none {
			shut = c.links[own].abandoned()
		}
	}
	for _, r := range c.at[ttl] {
		if r == none || c.routers[r].turned == 0 && !shut {
			continue
		}
		var buf, away [voters]visit
		least := ttl + 1
		if z == rash {
			least = ttl
		}
		for level := len(c.at); level > least; {
			var alike []visit
			alike, level = c.alike(buf[:0], r, level, least)
			leaving := away[:0]
			for _, v := range alike {
				if (v.turned || shut) && v.link != own && !c.passes(ttl, v.link) {
					leaving = append(leaving, v)
				}
			}
			if len(leaving) > 0 && (z == eager || 2*len(leaving) >= len(alike)) {
				return c.commonest(leaving)
			}
			if z != eager {
				break
			}
		}
	}
	return none
}

// passes reports whether a link of silent hops may be the path's own way on from a TTL.
func (c *composer) passes(ttl int, id linkID) bool {
	l := &c.links[id]
	to := ttl + int(l.span)
	return l.span > 0 && !l.hop.Answers() && to < len(c.at) && slices.Contains(c.at[to][:], l.to) && c.own[to] == none
}

// alike returns the visits to a router of the traces that share the furthest old router between two TTLs, and its TTL.
func (c *composer) alike(buf []visit, r routerID, below, least int) ([]visit, int) {
	if c.probed != none && len(c.hops) < c.TTL {
		return c.common(buf, r, &c.kin, c.probed), 0
	}
	for level := below - 1; level >= least; level-- {
		for _, shared := range c.at[level] {
			if shared != none {
				buf = c.common(buf, r, &c.kin, shared)
			}
		}
		if len(buf) > 0 {
			return buf, level
		}
	}
	return nil, 0
}

// commonest returns a link to the router that most visits went on to.
func (c *composer) commonest(visits []visit) (best linkID) {
	most := 0
	for _, v := range visits {
		votes := 0
		for _, o := range visits {
			if c.links[o.link].to == c.links[v.link].to {
				votes += 2
			}
		}
		if c.links[v.link].hop.Answers() {
			votes++
		}
		if votes > most {
			best, most = v.link, votes
		}
	}
	return best
}

// stray follows the traces from a link that leaves the old route after a TTL.
// It returns the old TTL at which the path is back, or 0 if it ends first or the way on is unknown.
func (c *composer) stray(from int, id linkID) int {
	var buf [voters]visit
	c.agreed = len(c.way) + 1
	for {
		l := &c.links[id]
		if l.span == 0 {
			c.end = *l
			return 0
		}
		if len(c.hops)+int(l.span) > route.MaxHops || slices.ContainsFunc(c.way, func(s step) bool { return s.link == id }) {
			return 0
		}
		c.way, c.weakest = append(c.way, step{id, len(c.hops)}), min(c.weakest, l.beside)
		for range l.span {
			c.hops, c.main = append(c.hops, l.hop), append(c.main, none)
		}
		c.main[len(c.hops)] = id
		if ttl := c.rejoins(id, from+1); ttl != none {
			return ttl
		}
		visits := c.visits.of(l.to)
		if len(visits) == 0 {
			return 0
		}
		alike := visits[max(len(visits)-voters, 0):]
		if id = alike[0].link; c.routers[l.to].forks {
			if kin, _ := c.alike(buf[:0], l.to, len(c.at), 0); len(kin) > 0 {
				alike = kin
			}
			id = c.commonest(alike)
		}
		if c.agreed == len(c.way) && len(alike) > 1 && !slices.ContainsFunc(alike, func(v visit) bool { return c.links[v.link].to != c.links[id].to }) {
			c.agreed++
		}
	}
}

// rejoins returns the old TTL, from least on, of the router to which a link leads, or none.
func (c *composer) rejoins(id linkID, least int) int {
	to := c.links[id].to
	for ttl := len(c.at) - 1; ttl >= least; ttl-- {
		if c.at[ttl][0] == to || c.at[ttl][1] == to {
			return ttl
		}
	}
	return none
}

// disputes reports whether over a tenth of the traces that share the path's furthest old router ended otherwise than it is said to.
func (c *composer) disputes(broken bool) bool {
	for _, at := range slices.Backward(c.at) {
		if r := max(at[0], at[1]); r != none && len(c.kin.of(r)) > 0 {
			all, others := len(c.kin.of(r)), int(c.routers[r].broken)
			if broken {
				others = all - others
			}
			return 10*others > all
		}
	}
	return false
}

// basis returns what the last walk rests on.
func (c *composer) basis(found bool) (b Basis) {
	// Work back to the furthest hop that a trace has shared.
	ttl := len(c.Old.Hops)
	for ; ttl > 0 && c.at[ttl] == [2]routerID{none, none}; ttl-- {
		b.Beyond = cmp.Or(c.Old.Hops[ttl-1], b.Beyond)
	}
	for ; ttl > 0 && c.own[ttl] == none; ttl-- {
	}
	if ttl > 0 {
		b.Shared, b.Left = c.Old.Hops[ttl-1], c.links[c.own[ttl]].left > 0
	}
	if !found || c.back == none && !c.end.stop.Broken() {
		return b
	}
	b.Traces = int(c.weakest)
	if c.back == none {
		b.Traces = min(b.Traces, int(c.end.taken))
	}
	// A path that comes from where no trace did may turn off sooner.
	for ttl := 1; ttl <= c.first; ttl++ {
		if c.Old.Hops[ttl-1].Answers() && c.at[ttl] == [2]routerID{none, none} {
			b.Traces = min(b.Traces, 1)
		}
	}
	return b
}
