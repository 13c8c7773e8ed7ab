package network

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	delayUnit = 10 * time.Microsecond
	// maxSteps ends a packet that loops inside a hidden tunnel, where its own TTL does not run down.
	maxSteps = 2 * route.MaxHops
)

// trip is all that decides where a packet goes.
type trip struct {
	net  *internet
	from source
	dest int
	// place is where the destination hangs, after any background change.
	place *move
	flow  uint64
	// spray picks among the next hops of per-packet balancers, as the digits of a number.
	spray uint64
	// world is what all routers agree on. Each adds those of unsettled that it knows of at the time.
	world     *world
	unsettled []*episode
	at        time.Duration
	// avoid is a link that is taken only where there is no other way, or noLink.
	avoid linkID
}

// ending is why a packet went no further.
type ending uint8

const (
	expired ending = iota
	arrived
	// refused means that the last router has no route, and says so.
	refused
	dropped
)

// step is a packet's visit to a router.
type step struct {
	router routerID
	arrive iface
	// hidden means that the packet passed in a tunnel, without losing TTL.
	hidden bool
	// labelled means that it came in a tunnel that shows.
	labelled bool
}

// trail is where a packet went.
type trail struct {
	ending ending
	// ways is the number of values of trip.spray that differ.
	ways  uint64
	delay int
	count int
	all   [maxSteps]step
}

func (t *trail) steps() []step { return t.all[:t.count] }

// trip returns the trip of a path's own flow through a converged world.
func (g *internet) trip(w *world, place *move, vp, dest int) trip {
	flow := mix(g.flowSalt ^ (uint64(vp)<<32 | uint64(dest)))
	return trip{net: g, from: g.sources[vp], dest: dest, place: place, flow: flow, world: w, avoid: noLink}
}

// tripAt returns the trip of a path's own flow at a moment.
func (g *internet) tripAt(m moment, vp, dest int) trip {
	d := &g.dests[dest]
	t := g.trip(g.calm, d.placeAt(m.at), vp, dest)
	episodes := g.timeline.at(m.at)
	for i, e := range episodes {
		if !e.hits(dest, d.as) || m.settled && !e.counts(m) {
			continue
		}
		if !m.settled && e.converging(m.at) {
			t.unsettled, t.at = episodes[i:], m.at
			break
		}
		t.world = t.world.with(e.change)
	}
	return t
}

func (t *trip) worldOf(r routerID) *world {
	w := t.world
	for _, e := range t.unsettled {
		if e.hits(t.dest, t.net.dests[t.dest].as) && e.known(r, t.at) {
			w = w.with(e.change)
		}
	}
	return w
}

// severed reports whether a link is physically gone, though a router may not know it yet.
func (t *trip) severed(l link) bool {
	return slices.ContainsFunc(t.unsettled, func(e *episode) bool {
		if e.begun(t.at) {
			return e.cuts(l)
		}
		return e.adds(l.id) && !slices.ContainsFunc(t.unsettled, func(o *episode) bool { return o.change == e.change && o.begun(t.at) })
	}) || slices.ContainsFunc(t.world.changes, func(c *change) bool { return c.cuts(l) })
}

// leg is a router's plan for getting a packet across its AS.
type leg struct {
	system *system
	*igp
	// to is the offset of the last router in the AS, or noRouter if there is no route.
	to routerID
	// out is the link onwards from there, unless the destination hangs on it.
	out *exit
}

// plan picks the nearest exit of the best sessions. Every router on the way to it would pick the same.
func (t *trip) plan(w *world, r routerID) leg {
	a, d := t.net.asOf(r), &t.net.dests[t.dest]
	s, v := &t.net.systems[a], w.views[a]
	l := leg{system: s, igp: v.igp, to: noRouter}
	if a == d.as {
		l.to = t.place.routerOf(d) - s.first
		return l
	}
	best, distances := uint64(1<<64-1), v.towards(r-s.first)
	for _, session := range t.place.routesIn(w, d.as).choiceOf(a, s.slot) {
		if session == noSession {
			break
		}
		for i := range v.neighbours[session].exits {
			e := &v.neighbours[session].exits[i]
			cost := uint64(distances[e.from].distance)<<32 | uint64(e.arrive)
			if e.arrive.link() == t.avoid {
				cost |= 1 << 63
			}
			if cost < best && distances[e.from].distance != farAway {
				best, l.to, l.out = cost, e.from, e
			}
		}
	}
	return l
}

// walk forwards a packet until it ends or its TTL does.
func (t *trip) walk(ttl int, out *trail) {
	out.ways, out.delay, out.count = 1, 0, 0
	here, spray := step{router: t.from.router, arrive: t.from.gateway}, t.spray
	var (
		w      *world
		l      leg
		paths  tree
		inside bool
	)
	for out.count < maxSteps {
		if known := t.worldOf(here.router); known != w || !inside {
			if w, l = known, t.plan(known, here.router); l.to != noRouter {
				paths = l.towards(l.to)
			}
		}
		r := here.router - l.system.first
		var next arc
		switch out.ending = expired; {
		case l.to == noRouter || paths[r].distance == farAway:
			out.ending = refused
		case len(w.holes) > 0 && slices.Contains(w.holes, here.router):
			out.ending = dropped
		case r != l.to:
			next = t.nextArc(&l, paths, r, &spray, &out.ways)
			next.to += l.system.first
		case l.out == nil:
			out.ending = arrived
		default:
			next = l.out.arc
		}
		here.hidden = inside && l.system.hidden && next.weight > 0
		here.labelled = inside && l.system.labelled && next.weight > 0
		out.all[out.count] = here
		out.count++
		if !here.hidden {
			ttl--
		}
		if ttl == 0 && out.ending != refused {
			out.ending = expired
			return
		}
		if out.ending != expired {
			return
		}
		if len(t.unsettled) > 0 && t.severed(link{id: next.arrive.link(), a: here.router, b: next.to}) {
			break
		}
		out.delay += int(next.delay)
		here, inside = step{router: next.to, arrive: next.arrive}, next.weight > 0
	}
	out.ending = dropped
}

// nextArc picks the next hop inside an AS. A balancer takes its hash modulo the number of next hops,
// so that losing one reshuffles the others' flows too.
func (t *trip) nextArc(l *leg, paths tree, r routerID, spray, ways *uint64) arc {
	arcs, traits := l.arcsOf(r), t.net.routers[r+l.system.first].traits
	next := arcs[paths[r].next&^tied]
	if paths[r].next&tied != 0 && traits&(perFlow|perPacket) != 0 {
		equal := make([]arc, 0, 16)
		for _, a := range arcs[paths[r].next&^tied:] {
			if paths.shortest(r, a) {
				equal = append(equal, a)
			}
		}
		if n := uint64(len(equal)); traits&perPacket != 0 {
			next, *spray, *ways = equal[*spray%n], *spray/n, min(*ways*n, 1<<32)
		} else {
			next = equal[mix(t.flow^uint64(r+l.system.first))%n]
		}
	}
	if next.arrive.link() != t.avoid {
		return next
	}
	best := 1 << 30
	for _, a := range arcs {
		// A neighbour will do if its own shortest paths do not lead back.
		on := int(paths[a.to].distance)
		if cost := on + int(a.weight); a.arrive.link() != t.avoid && on < int(paths[r].distance)+int(a.weight) && cost < best {
			next, best = a, cost
		}
	}
	return next
}
