package network

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// maxWays bounds how many per-packet alternatives of one path are worked out.
const maxWays = 256

// sight is what a loss-free trace shows: an interface for each TTL, or one of the values below.
type sight []iface

const (
	seenNothing iface = -1 - iota
	seenDest
)

func (g *internet) sightOf(t *trail, dest int, s sight) sight {
	for _, at := range t.steps() {
		switch {
		case at.hidden:
		case g.routers[at.router].traits&silent != 0:
			s = append(s, seenNothing)
		default:
			s = append(s, at.arrive)
		}
	}
	if t.ending == arrived && !g.dests[dest].silent {
		s = append(s, seenDest)
	}
	for len(s) > 0 && s[len(s)-1] == seenNothing {
		s = s[:len(s)-1]
	}
	return s
}

// each visits the trail of every alternative that per-packet balancers give a trip, some maybe twice, until told to stop.
func (t trip) each(visit func(*trail) bool) {
	out := newTrail()
	defer out.release()
	for i, ways := uint64(0), uint64(1); i < min(ways, maxWays); i++ {
		if t.spray = i; ways > maxWays {
			t.spray = mix(i) // too many to list, as in a loop: a sample still shows every hop
		}
		if t.walk(route.MaxHops, out); !visit(out) {
			return
		}
		ways = max(ways, out.ways)
	}
}

// differ reports whether traces tell two trips to one destination apart: no alternative of one looks like any of the other.
func (g *internet) differ(x, y *trip) bool {
	a, b := newTrail(), newTrail()
	defer a.release()
	defer b.release()
	var bufA, bufB [route.MaxHops]iface
	x.walk(route.MaxHops, a)
	y.walk(route.MaxHops, b)
	if slices.Equal(g.sightOf(a, x.dest, bufA[:0]), g.sightOf(b, y.dest, bufB[:0])) {
		return false
	}
	return a.ways == 1 && b.ways == 1 || g.disjoint(*x, *y)
}

func (g *internet) disjoint(x, y trip) bool {
	prints := make([]uint64, 0, 16)
	for t := range x.each {
		prints = append(prints, g.fingerprint(t, x.dest))
	}
	for t := range y.each {
		if slices.Contains(prints, g.fingerprint(t, y.dest)) {
			return false
		}
	}
	return true
}

func (g *internet) fingerprint(t *trail, dest int) (h uint64) {
	var buf [route.MaxHops]iface
	for _, seen := range g.sightOf(t, dest, buf[:0]) {
		h = mix(h ^ uint64(seen))
	}
	return h
}

func (g *internet) addrOf(i iface, v6 bool) route.Addr { return g.space.addr(g.ifaces[i], v6) }

// routeOf returns the route that a loss-free trace makes of a trail, built in hops.
func (g *internet) routeOf(t *trail, dest int, hops []route.Addr) route.Route {
	var buf [route.MaxHops]iface
	for _, seen := range g.sightOf(t, dest, buf[:0]) {
		switch seen {
		case seenNothing:
			hops = append(hops, route.Silent)
		case seenDest:
			return route.Route{Hops: append(hops, g.addrs[dest]), Stop: route.Reached}
		default:
			hops = append(hops, g.addrOf(seen, g.dests[dest].v6))
		}
	}
	stop := [...]route.Stop{expired: route.Loop, arrived: route.Gap, refused: route.Unreachable, dropped: route.Dark}[t.ending]
	if stop == route.Unreachable && g.routers[t.all[t.count-1].router].traits&silent != 0 {
		stop = route.Dark
	}
	return route.Route{Hops: hops, Stop: stop}
}

func (g *internet) truth(m moment, vp, dest int) Truth {
	var truth Truth
	for t := range g.tripAt(m, vp, dest).each {
		r := g.routeOf(t, dest, make([]route.Addr, 0, t.count+1))
		if truth.Hops == nil {
			truth.Route = r
		} else if !truth.some(r.Equal) {
			truth.Others = append(truth.Others, r)
		}
	}
	return truth
}

func (g *internet) answer(vp int, p *Probe, nonce uint64) (Reply, routerID) {
	t, d := g.tripAt(moment{at: p.At}, vp, p.Dest), &g.dests[p.Dest]
	t.flow, t.spray = t.flow^p.Flow, nonce>>1
	out := newTrail()
	defer out.release()
	t.walk(max(int(p.TTL), 1), out)
	added, lost := g.suffered(out, p.At, nonce)
	// A refusal has code 0, "no route", in both families.
	last, reply := out.all[out.count-1], Reply{RTT: roundTrip(out.delay, nonce) + added}
	switch {
	case lost:
		return Reply{Outcome: Lost}, noRouter
	case out.ending == dropped, out.ending == arrived && d.silent:
		return Reply{Outcome: Unanswered}, noRouter
	case out.ending == arrived:
		reply.From, reply.Kind = g.addrs[p.Dest], packet.Arrived
		return reply, noRouter
	case g.routers[last.router].traits&silent != 0:
		return Reply{Outcome: Unanswered}, last.router
	case out.ending == refused:
		reply.Kind = packet.Unreachable
	case last.labelled:
		const firstLabel, labels = 16, 1<<20 - 16
		reply.Label = firstLabel + uint32(mix(uint64(last.router)<<32|uint64(d.as))%labels)
	}
	reply.From = g.addrOf(last.arrive, d.v6)
	return reply, last.router
}

// roundTrip takes the way back to be as long as the way there, and adds queueing: mostly little, now and then 20 ms.
func roundTrip(delay int, nonce uint64) time.Duration {
	const access, longestQueue = 400 * time.Microsecond, 20 * time.Millisecond
	q := unit(mix(^nonce))
	q *= q * q * q
	return access + 2*time.Duration(delay)*delayUnit + time.Duration(q*q*q*q*float64(longestQueue))
}

func (g *internet) limited() []bool {
	limited := make([]bool, len(g.routers))
	for r := range limited {
		limited[r] = g.routers[r].traits&rationed != 0
	}
	return limited
}
