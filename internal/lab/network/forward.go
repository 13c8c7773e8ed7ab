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

// policy says how a source-routed router orders the next ASes for one source. It is 0 for any other router.
type policy uint64

// policyAt returns the policy for a packet that enters an AS at r. It holds all the way across, as in a tunnel.
func (t *trip) policyAt(r routerID) policy {
	if t.net.routers[r].traits&sourceRouted == 0 {
		return 0
	}
	return policy(hash(t.net.seed, saltPolicy, uint64(r), uint64(t.from.gateway)) | 1)
}

// dislike is less than 1<<15 and depends on no other neighbour, so that losing one moves only the sources that used it.
func (p policy) dislike(next asID) uint64 {
	if p == 0 {
		return 0
	}
	return mix(uint64(p)^uint64(next)) >> 49
}

// plan picks the nearest exit of the best sessions, or of the one that a policy prefers.
// Every router on the way to it would pick the same.
func (t *trip) plan(w *world, r routerID, p policy) leg {
	a, d := t.net.asOf(r), &t.net.dests[t.dest]
	s, v := &t.net.systems[a], w.views[a]
	l := leg{system: s, igp: v.igp, to: noRouter}
	if a == d.as {
		l.to = t.place.routerOf(d) - s.first
		return l
	}
	best, distances := uint64(1<<64-1), v.towards(r-s.first)
	for nth, session := range t.place.routesIn(w, d.group).choiceOf(a, s.slot) {
		if session == noSession || nth == runnerUp && p == 0 {
			continue
		}
		dislike := p.dislike(v.neighbours[session].as)
		for i := range v.neighbours[session].exits {
			e := &v.neighbours[session].exits[i]
			cost := dislike<<48 | uint64(distances[e.from].distance)<<32 | uint64(e.arrive)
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
func (t *trip) planned(w *world, r routerID, p policy, nth int, out *trail) *leg {
	recent, key := &out.recent[nth%len(out.recent)], legKey{w, t.place, r, t.net.dests[t.dest].group, t.avoid, p}
	if recent.legKey != key || recent.out == nil {
		if recent.legKey, recent.leg = key, t.plan(w, r, p); recent.to != noRouter {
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
		p      policy
	)
	for out.count < maxSteps {
		if !inside {
			p = t.policyAt(here.router)
		}
		if known := t.worldOf(here.router); known != w || !inside {
			w, l = known, t.planned(known, here.router, p, legs, out)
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
