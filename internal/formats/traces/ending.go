package traces

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// saying is what a reply says, as far as its file tells.
type saying uint8

const (
	// untold may be a router's reply or the destination's.
	untold saying = iota
	expired
	arrived
	refused
)

// untilEnd drops the replies that are no part of the route: those past its end, and those of routers to which
// a middlebox lent the destination's address. Every arrival that remains is from the destination.
// The replies must be in order of TTL.
func (m measurement) untilEnd(replies []reply) []reply {
	m.acceptClosedPorts(replies)
	end := m.inferArrival(replies)
	if i := slices.IndexFunc(replies, func(r reply) bool { return r.says == arrived }); i >= 0 {
		end = replies[i].ttl
	}
	if end == 0 {
		end = firstRefusal(replies)
	}
	for i := range replies {
		if r := &replies[i]; r.says == arrived || r.ttl == end && r.from == m.dest && r.says == untold {
			r.from, r.says = m.dest, arrived
		}
	}
	return slices.DeleteFunc(replies, func(r reply) bool {
		return end > 0 && r.ttl > end || r.from == m.dest && (r.says == untold || r.says == expired)
	})
}

// acceptClosedPorts takes "port unreachable" for an arrival, unless it comes from a router that forwarded the
// earlier probes: that is a firewall.
func (m measurement) acceptClosedPorts(replies []reply) {
	var routers map[route.Addr]bool
	for i, r := range replies {
		if m.portless || r.says != refused || r.code != route.PortUnreachable(m.dest) {
			continue
		}
		if routers == nil {
			routers = map[route.Addr]bool{}
			for _, other := range replies {
				routers[other.from] = routers[other.from] || other.says != refused && other.ttl < r.ttl
			}
		}
		if r.from == m.dest || !routers[r.from] {
			replies[i].says = arrived
		}
	}
}

// inferArrival returns the TTL at which an untold reply from the destination's address was its own, or zero.
// A tool stops when it has arrived, so that is the last such reply, unless the tool plainly went on.
func (m measurement) inferArrival(replies []reply) int {
	const mostStrays = 2
	own := func(r reply) bool { return r.from == m.dest && r.says == untold }
	i := len(replies) - 1
	for i >= 0 && !own(replies[i]) {
		i--
	}
	if i < 0 {
		return 0
	}
	ttl, last := replies[i].ttl, replies[len(replies)-1]
	if max(m.probed, last.ttl) > ttl+mostStrays || last.ttl > ttl && (last.says == refused || replies[0].ttl == ttl) {
		return 0
	}
	for ; m.parallel && i > 0 && own(replies[i-1]); i-- {
		ttl = replies[i-1].ttl
	}
	return ttl
}

// firstRefusal returns the TTL at which the final refusal was first heard, or zero if the trace ends in none.
func firstRefusal(replies []reply) (ttl int) {
	for _, r := range slices.Backward(replies) {
		if r.says != refused || r.from != replies[len(replies)-1].from {
			break
		}
		ttl = r.ttl
	}
	return ttl
}

// ending says why a route ends, given the replies at its last TTL.
func ending(hops []route.Addr, replies []reply) (route.Stop, uint8) {
	last := hops[len(hops)-1]
	for _, r := range replies {
		switch {
		case r.from == last && r.says == refused:
			return route.Unreachable, r.code
		case r.says == arrived:
			return route.Reached, 0
		}
	}
	// One return to an address can be a balancer's doing, and A A is no return at all.
	visits := 0
	for _, h := range slices.Compact(slices.DeleteFunc(slices.Clone(hops), func(h route.Addr) bool { return !h.Answers() })) {
		if h == last {
			visits++
		}
	}
	if visits >= 3 && !last.Placeholder() {
		return route.Loop, 0
	}
	return route.Gap, 0
}
