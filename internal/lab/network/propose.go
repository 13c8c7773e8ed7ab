package network

import (
	"cmp"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// maxAdded is the most links that one event adds.
const maxAdded = 3

// site is a place where an event could happen: a link, a router or a pair of ASes, by the event's kind.
type site struct {
	link   linkID
	router routerID
	pair   [2]asID
	// guess is the size of the event there, if the load tells it. distance is from the survey.
	guess, distance float64
	order           float64
}

// proposer suggests changes for one event.
type proposer struct {
	*internet
	*survey
	dice
	event scenario.Event
	index int
	sites []site
}

// miss says how far a number of paths is from the size asked for.
func (p *proposer) miss(paths float64) float64 {
	return math.Abs(math.Log(max(paths, 0.5) / float64(p.event.Size)))
}

// propose returns the most promising sites first. After the best it strides ever faster through the rest,
// in case only a site of the wrong size has the right spread.
func (p *proposer) propose() (chosen []site) {
	switch p.event.Kind {
	case scenario.RouterDown, scenario.Blackhole:
		p.listRouters()
	case scenario.Depeer, scenario.PrefixShift:
		p.listSessions()
	case scenario.NewPeering:
		p.listShortcuts()
	default:
		p.listLinks()
	}
	slices.SortFunc(p.sites, func(a, b site) int { return cmp.Compare(a.order, b.order) })
	for i := 0; i < len(p.sites); i += 1 + max(i-128, 0)/16 {
		chosen = append(chosen, p.sites[i])
	}
	return chosen
}

// consider lists a site that carries load paths. Where the event moves only an unknown part of them, it aims higher.
func (p *proposer) consider(s site, load float64) {
	const plenty = 2000
	switch p.event.Kind {
	case scenario.PrefixShift, scenario.Blackhole:
		s.guess = load * p.event.Share
		load = s.guess
	case scenario.Reweight, scenario.LinkUp, scenario.NewPeering:
		load /= 1 + 3*p.Float64()*p.Float64()
	default:
		s.guess = load
	}
	// Sites that the survey hardly saw look alike, and there are very many.
	if s.order = p.miss(load) + s.distance + p.Float64()/50; len(p.sites) < plenty || s.order < 1 || p.chance(math.Exp(1-s.order)+0.002) {
		p.sites = append(p.sites, s)
	}
}

func (p *proposer) listLinks() {
	for _, l := range p.links {
		if l.a != l.b && (l.weight > 0 || p.event.Kind != scenario.Reweight) {
			load, distance := p.over(l.id)
			p.consider(site{link: l.id, distance: distance}, load)
		}
	}
}

func (p *proposer) listRouters() {
	for r, links := range p.linksAt() {
		// Without its gateway a vantage point is merely offline.
		if !p.gateways[routerID(r)] || p.event.Kind == scenario.Blackhole {
			load, distance := p.over(links...)
			p.consider(site{router: routerID(r), distance: distance}, load/2)
		}
	}
}

func (p *proposer) listSessions() {
	for a := range p.systems {
		for _, s := range p.systems[a].sessions {
			if s.as > asID(a) {
				load, distance := p.over(s.links...)
				p.consider(site{pair: pairOf(asID(a), s.as), distance: distance}, load)
			}
		}
	}
}

// listShortcuts pairs ASes that a path crosses, with others between them.
func (p *proposer) listShortcuts() {
	const draws = 20_000
	vps, dests := make([]float64, len(p.systems)), make([]float64, len(p.systems))
	for _, s := range p.sources {
		for _, a := range p.systems[p.asOf(s.router)].above {
			vps[a]++
		}
	}
	for origin, own := range p.destsOf {
		for _, a := range p.systems[origin].above {
			dests[a] += float64(len(own))
		}
	}
	seen := map[[2]asID]bool{}
	for _, e := range p.timeline.episodes {
		seen[e.pair] = true
	}
	var out trail
	for range draws {
		at := pick(p.dice, p.paths)
		t := p.trip(p.calm, nil, at.vp, at.dest)
		t.walk(route.MaxHops, &out)
		a, b := p.asOf(pick(p.dice, out.steps()).router), p.asOf(pick(p.dice, out.steps()).router)
		if pair := pairOf(a, b); !seen[pair] && !p.isAbove(pair[0], pair[1]) {
			if seen[pair] = true; p.sessionOf(pair) == nil {
				p.consider(site{pair: pair}, vps[a]*dests[b]+vps[b]*dests[a])
			}
		}
	}
}

func (t *topology) sessionOf(pair [2]asID) *session {
	sessions := t.systems[pair[1]].sessions
	if i := slices.IndexFunc(sessions, func(s session) bool { return s.as == pair[0] }); i >= 0 {
		return &sessions[i]
	}
	return nil
}

// changeAt makes the event's change at a site.
func (p *proposer) changeAt(s site) *change {
	c := &change{Event: p.event, index: p.index, link: link{id: noLink}, router: noRouter, pair: [2]asID{noAS, noAS}, salt: p.Uint64()}
	switch c.Kind {
	case scenario.RouterDown, scenario.Blackhole:
		c.router, c.scope, c.pivots = s.router, []asID{p.asOf(s.router)}, []routerID{s.router}
	case scenario.Depeer, scenario.PrefixShift:
		c.pair, c.scope = s.pair, s.pair[:]
	case scenario.NewPeering:
		c.pair, c.scope = s.pair, s.pair[:]
		for range min(len(p.systems[s.pair[0]].pops), len(p.systems[s.pair[1]].pops), maxAdded) {
			a, b := p.meet(p.dice, s.pair[0], s.pair[1])
			p.add(c, link{a: a, b: b})
		}
	case scenario.LinkUp:
		p.add(c, p.relief(p.links[s.link]))
		p.locate(c, c.added[0])
	default:
		if c.link = p.links[s.link]; c.Kind == scenario.Reweight {
			c.link.weight = p.newWeight(c.link.weight)
		}
		p.locate(c, c.link)
	}
	return c
}

func (p *proposer) add(c *change, l link) {
	l.id = linkID(len(p.links) + c.index*maxAdded + len(c.added))
	c.added = append(c.added, l)
}

func (p *proposer) locate(c *change, l link) {
	if c.scope = slices.Compact([]asID{p.asOf(l.a), p.asOf(l.b)}); len(c.scope) == 1 {
		c.pivots = []routerID{l.a, l.b}
	}
}

func (p *proposer) newWeight(old uint16) uint16 {
	if old > coreWeight && p.chance(0.25) {
		return old / 2
	}
	return old * uint16(p.between(2, 5))
}

// relief returns a new link that may take traffic off l: another between the same ASes, or a shortcut past one end.
func (p *proposer) relief(l link) link {
	if l.weight == 0 {
		a, b := p.meet(p.dice, p.asOf(l.a), p.asOf(l.b))
		return link{a: a, b: b}
	}
	from := pick(p.dice, []routerID{l.a, l.b})
	past := l.other(from)
	var onward urn[link]
	for _, id := range p.linksAt()[past] {
		if next := p.links[id]; next.weight > 0 && next.other(past) != from {
			onward.add(next, 1+p.load[id])
		}
	}
	if len(onward.items) == 0 {
		return l
	}
	next := onward.draw(p.dice)
	to := next.other(past)
	return link{a: from, b: to, weight: min(p.backboneWeight(from, to), l.weight+next.weight-1)}
}
