package network

import "slices"

// leg is a router's plan for getting a packet across its AS.
type leg struct {
	system *system
	*igp
	// to is the offset of the last router in the AS, or noRouter if there is no route.
	to routerID
	// out is the link onwards from there, unless the destination hangs on it.
	out *exit
	// paths leads to it. Only walk fills it in.
	paths tree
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

// planned is plan for the nth leg of a walk, with the paths filled in.
func (t *trip) planned(w *world, r routerID, nth int, out *trail) *leg {
	recent, key := &out.recent[nth%len(out.recent)], legKey{w, t.place, r, t.net.dests[t.dest].as, t.avoid}
	if recent.legKey != key || recent.out == nil {
		if recent.legKey, recent.leg = key, t.plan(w, r); recent.to != noRouter {
			recent.paths = recent.towards(recent.to)
		}
	}
	return &recent.leg
}

// walk forwards a packet until it ends or its TTL does.
func (t *trip) walk(ttl int, out *trail) {
	out.ways, out.delay, out.count = 1, 0, 0
	here, spray := step{router: t.from.router, arrive: t.from.gateway}, t.spray
	var (
		w      *world
		l      *leg
		legs   int
		inside bool
	)
	for out.count < maxSteps {
		if known := t.worldOf(here.router); known != w || !inside {
			w, l = known, t.planned(known, here.router, legs, out)
			legs++
		}
		r := here.router - l.system.first
		var next arc
		switch out.ending = expired; {
		case l.to == noRouter || l.paths[r].distance == farAway:
			out.ending = refused
		case len(w.holes) > 0 && slices.Contains(w.holes, here.router):
			out.ending = dropped
		case r != l.to:
			next = t.nextArc(l, r, &spray, &out.ways)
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
func (t *trip) nextArc(l *leg, r routerID, spray, ways *uint64) arc {
	arcs, paths, i := l.arcsOf(r), l.paths, l.paths[r].first()
	if n := paths[r].ties(); n > 1 {
		var skip uint64
		switch traits := t.net.routers[r+l.system.first].traits; {
		case traits&perPacket != 0:
			skip, *spray, *ways = *spray%n, *spray/n, min(*ways*n, 1<<32)
		case traits&perFlow != 0:
			skip = mix(t.flow^uint64(r+l.system.first)) % n
		}
		for skip > 0 {
			if i++; paths.shortest(r, arcs[i]) {
				skip--
			}
		}
	}
	next := arcs[i]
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
