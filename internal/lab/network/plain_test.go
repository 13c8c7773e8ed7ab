package network

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// plain routes one destination the slow way, as an oracle. It shares only the topology and the changes with the
// real thing: it rebuilds the list of links, lets every AS announce whole AS paths until nothing changes, takes
// distances from Bellman-Ford, and has each router decide afresh.
type plain struct {
	g       *internet
	dest    int
	router  routerID
	changes []*change
	links   [][]link
	borders [][]link
	// next holds each AS's best neighbours.
	next map[asID][]asID
	// second holds each AS's best neighbour of the same relation with a longer route.
	second    map[asID]asID
	distances map[routerID]map[routerID]int
}

// plainRoute is what an AS has learnt.
type plainRoute struct {
	from relation
	path []asID
}

func newPlain(g *internet, m moment, dest int) *plain {
	d := &g.dests[dest]
	p := &plain{g: g, dest: dest, router: d.router, distances: map[routerID]map[routerID]int{}}
	p.links, p.borders = make([][]link, len(g.routers)), make([][]link, len(g.systems))
	withheld := noAS
	for _, move := range d.moves {
		if move.at <= m.at {
			p.router, withheld = move.router, move.withheld
		}
	}
	links := slices.Clone(g.links)
	for _, e := range g.timeline.episodes {
		inForce := e.At <= m.at && m.at < e.Undo && e.Occurrence != m.without || e.Occurrence == m.with
		if inForce && e.hits(dest, d.as) {
			p.changes, links = append(p.changes, e.change), append(links, e.added...)
		}
	}
	for _, l := range links {
		up := l.a != l.b
		for _, c := range p.changes {
			switch {
			case c.Kind == scenario.Reweight && c.link.id == l.id:
				l.weight = c.link.weight
			case c.Kind == scenario.LinkDown && c.link.id == l.id, c.Kind == scenario.RouterDown && (c.router == l.a || c.router == l.b):
				up = false
			case (c.Kind == scenario.Depeer || c.Kind == scenario.PrefixShift) && c.pair == pairOf(g.asOf(l.a), g.asOf(l.b)):
				up = false
			}
		}
		if up && (withheld == noAS || pairOf(g.asOf(l.a), g.asOf(l.b)) != pairOf(d.as, withheld)) {
			p.links[l.a], p.links[l.b] = append(p.links[l.a], l), append(p.links[l.b], l)
			if a, b := g.asOf(l.a), g.asOf(l.b); a != b {
				p.borders[a], p.borders[b] = append(p.borders[a], l), append(p.borders[b], l)
			}
		}
	}
	p.converge(d.as)
	return p
}

// neighbours returns the ASes that a has a link to, in the order that breaks ties, and what they are to it.
func (p *plain) neighbours(a asID) []session {
	s := &p.g.systems[a]
	all := slices.Clone(s.sessions)
	for _, c := range p.changes {
		if c.Kind == scenario.NewPeering && (c.pair[0] == a || c.pair[1] == a) {
			all = append(all, session{as: c.pair[0] + c.pair[1] - a, rel: peer})
		}
	}
	linked := map[asID]bool{}
	for _, l := range p.borders[a] {
		linked[p.g.asOf(l.a)], linked[p.g.asOf(l.b)] = true, true
	}
	return slices.DeleteFunc(all, func(n session) bool { return !linked[n.as] })
}

func (p *plain) converge(origin asID) {
	neighbours := make([][]session, len(p.g.systems))
	for a := range neighbours {
		neighbours[a] = p.neighbours(asID(a))
	}
	best := map[asID]plainRoute{origin: {customer, []asID{origin}}}
	p.next, p.second = map[asID][]asID{}, map[asID]asID{}
	only, at := map[asID]asID{}, origin
	for _, up := range p.g.groups[p.g.dests[p.dest].group].via {
		if !slices.ContainsFunc(neighbours[at], func(n session) bool { return n.as == up }) {
			break
		}
		only[at], at = up, up
	}
	for changed := true; changed; {
		changed = false
		for a := range asID(len(neighbours)) {
			var heard []plainRoute
			for _, n := range neighbours[a] {
				if up, steered := only[n.as]; steered && n.rel == customer && up != a {
					continue
				}
				// A neighbour passes on its customers' routes to all, and the others only to its customers.
				if r, ok := best[n.as]; ok && a != origin && !slices.Contains(r.path, a) && (r.from == customer || n.rel == provider) {
					heard = append(heard, plainRoute{n.rel, append([]asID{a}, r.path...)})
				}
			}
			order := func(x, y plainRoute) int {
				return cmp.Or(cmp.Compare(x.from, y.from), cmp.Compare(len(x.path), len(y.path)))
			}
			slices.SortStableFunc(heard, order)
			var next []asID
			for _, r := range heard[:min(len(heard), runnerUp)] {
				if order(r, heard[0]) == 0 {
					next = append(next, r.path[1])
				}
			}
			p.second[a] = noAS
			if i := slices.IndexFunc(heard, func(r plainRoute) bool { return order(r, heard[0]) > 0 }); i >= 0 && heard[i].from == heard[0].from {
				p.second[a] = heard[i].path[1]
			}
			if len(heard) > 0 {
				changed = changed || !slices.Equal(best[a].path, heard[0].path) || !slices.Equal(p.next[a], next)
				best[a], p.next[a] = heard[0], next
			}
		}
	}
}

func (p *plain) distancesTo(root routerID) map[routerID]int {
	if d, ok := p.distances[root]; ok {
		return d
	}
	d, s := map[routerID]int{root: 0}, &p.g.systems[p.g.asOf(root)]
	for changed := true; changed; {
		changed = false
		for r := s.first; r < s.first+routerID(s.routers); r++ {
			for _, l := range p.links[r] {
				far, ok := d[l.other(r)]
				if own, known := d[r]; ok && l.weight > 0 && (!known || far+int(l.weight) < own) {
					d[r], changed = far+int(l.weight), true
				}
			}
		}
	}
	p.distances[root] = d
	return d
}

// target returns the router of r's AS that r sends the packet towards, and the link that leaves from there.
func (p *plain) target(r routerID, rule policy) (to routerID, out *link) {
	a, from := p.g.asOf(r), p.distancesTo(r)
	if _, ok := from[p.router]; ok {
		return p.router, nil
	}
	to = noRouter
	dislike := func(l link) uint64 { return rule.dislike(p.g.asOf(l.a) + p.g.asOf(l.b) - a) }
	for _, l := range p.borders[a] {
		border := l.a
		if p.g.asOf(border) != a {
			border = l.b
		}
		next := p.g.asOf(l.other(border))
		if distance, ok := from[border]; ok && (slices.Contains(p.next[a], next) || rule != 0 && p.second[a] == next) &&
			(out == nil || cmp.Or(cmp.Compare(dislike(l), dislike(*out)), cmp.Compare(distance, from[to]), cmp.Compare(l.id, out.id)) < 0) {
			to, out = border, new(l)
		}
	}
	return to, out
}

// choices returns the links over which r may forward a flow, or why it does not.
func (p *plain) choices(r routerID, flow uint64, rule policy) ([]link, ending) {
	to, out := p.target(r, rule)
	switch {
	case to == noRouter:
		return nil, refused
	case slices.ContainsFunc(p.changes, func(c *change) bool { return c.Kind == scenario.Blackhole && c.router == r }):
		return nil, dropped
	case to == r && out == nil:
		return nil, arrived
	case to == r:
		return []link{*out}, expired
	}
	d := p.distancesTo(to)
	equal := slices.DeleteFunc(slices.Clone(p.links[r]), func(l link) bool { return l.weight == 0 || d[l.other(r)]+int(l.weight) != d[r] })
	slices.SortFunc(equal, func(x, y link) int { return cmp.Compare(mix(uint64(x.id)), mix(uint64(y.id))) })
	switch traits := p.g.routers[r].traits; {
	case traits&perPacket != 0:
		return equal, expired
	case traits&perFlow != 0:
		return []link{equal[mix(flow^uint64(r))%uint64(len(equal))]}, expired
	}
	return equal[:1], expired
}

// traces returns every list of hops that a loss-free trace can show, as sorted text.
func (p *plain) traces(vp int) (all []string) {
	g, d := p.g, &p.g.dests[p.dest]
	var visit func(r routerID, arrive iface, inside bool, rule policy, hops []route.Addr)
	visit = func(r routerID, arrive iface, inside bool, rule policy, hops []route.Addr) {
		t := g.trip(nil, nil, vp, p.dest)
		if !inside {
			rule = t.policyAt(r)
		}
		links, end := p.choices(r, t.flow, rule)
		hop := g.addrOf(arrive, d.v6)
		if g.routers[r].traits&silent != 0 {
			hop = route.Silent
		}
		if inTunnel := g.systems[g.asOf(r)].hidden && inside && len(links) > 0 && links[0].weight > 0; !inTunnel {
			hops = append(slices.Clip(hops), hop)
		}
		if end == arrived && !d.silent {
			hops = append(hops, g.addrs[p.dest])
		}
		if len(links) == 0 {
			all = append(all, route.Route{Hops: route.Trim(hops)}.String())
		}
		for _, l := range links {
			visit(l.other(r), l.into(l.other(r)), l.weight > 0, rule, hops)
		}
	}
	visit(g.sources[vp].router, g.sources[vp].gateway, false, 0, nil)
	slices.Sort(all)
	return slices.Compact(all)
}
