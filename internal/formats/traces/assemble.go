package traces

import (
	"cmp"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// maxReplies bounds the quadratic work at one TTL. Real tools send a handful of probes.
const maxReplies = 256

// reply is one answer to one probe, in any format.
type reply struct {
	ttl    int
	from   route.Addr
	millis float64
	labels []uint32
	// refused marks an ICMP destination-unreachable message, which has a code.
	refused bool
	code    uint8
}

// assemble makes a trace of the replies, which may be in any order.
func assemble(dest route.Addr, at route.Time, replies []reply) route.Trace {
	replies = slices.DeleteFunc(replies, func(r reply) bool { return r.ttl < 1 || !r.from.Answers() })
	slices.SortStableFunc(replies, func(a, b reply) int { return cmp.Compare(a.ttl, b.ttl) })
	kept := slices.IndexFunc(replies, func(r reply) bool { return r.ttl > route.MaxHops })
	trace := route.Trace{At: at}
	if kept >= 0 {
		replies, trace.Route.Stop = replies[:kept], route.TooLong
	}
	if len(replies) == 0 {
		return trace
	}
	length := replies[len(replies)-1].ttl
	trace.Route.Hops, trace.Details = make([]route.Addr, length), make([]route.Detail, length)
	var atHop []reply
	for len(replies) > 0 {
		ttl, n := replies[0].ttl, 1
		for n < len(replies) && replies[n].ttl == ttl {
			n++
		}
		atHop, replies = replies[:min(n, maxReplies)], replies[n:]
		trace.Route.Hops[ttl-1], trace.Details[ttl-1] = summarise(atHop)
	}
	if kept < 0 {
		trace.Route.Stop, trace.Route.Code = ending(dest, trace.Route.Hops, atHop)
	}
	return trace
}

// summarise picks the address that answered one TTL most often, the earliest if several did, and its fastest reply.
func summarise(replies []reply) (hop route.Addr, detail route.Detail) {
	most := 0
	for _, r := range replies {
		if r.from == hop {
			continue
		}
		n := 0
		for _, other := range replies {
			if other.from == r.from {
				n++
			}
		}
		if n > most {
			hop, most = r.from, n
		}
	}
	for _, r := range replies {
		if r.from != hop {
			if !slices.Contains(detail.Others, r.from) {
				detail.Others = append(detail.Others, r.from)
			}
			continue
		}
		if rtt := duration(r.millis); rtt > 0 && (detail.RTT == 0 || rtt < detail.RTT) {
			detail.RTT = rtt
		}
		if detail.Labels == nil {
			detail.Labels = r.labels
		}
	}
	return hop, detail
}

// duration gives zero for the absurd times that a probe reports when its clock steps.
func duration(millis float64) time.Duration {
	if millis <= 0 || millis > float64(time.Hour.Milliseconds()) {
		return 0
	}
	return time.Duration(math.Round(millis * float64(time.Millisecond)))
}

// ending says why a route ends, given the replies at its last TTL.
func ending(dest route.Addr, hops []route.Addr, replies []reply) (route.Stop, uint8) {
	last := hops[len(hops)-1]
	for _, r := range replies {
		if r.from == last && r.refused && (last != dest || r.code != portUnreachable(dest)) {
			return route.Unreachable, r.code
		}
	}
	if last == dest {
		return route.Reached, 0
	}
	// One return to an address can be a balancer's doing, and A A is no return at all.
	visits := 0
	for _, h := range slices.Compact(slices.DeleteFunc(slices.Clone(hops), func(h route.Addr) bool { return !h.Answers() })) {
		if h == last {
			visits++
		}
	}
	if visits >= 3 {
		return route.Loop, 0
	}
	return route.Gap, 0
}

// portUnreachable is the code with which a destination ends a UDP trace.
func portUnreachable(dest route.Addr) uint8 {
	if dest.IP().Is4() {
		return 3
	}
	return 4
}
