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

// measurement is one run of a tool, in any format.
type measurement struct {
	dest    route.Addr
	at      route.Time
	replies []reply
	// first and probed are the lowest and highest TTLs that the file lists, answered or not.
	first, probed int
	// portless says that the probes were not UDP, so that "port unreachable" is a refusal like any other.
	portless bool
	// parallel says that the tool asks several TTLs at once, and so may list the destination more than once.
	parallel bool
}

// list notes a row of the file. They come in order of TTL.
func (m *measurement) list(ttl int) { m.first, m.probed = cmp.Or(m.first, ttl), max(m.probed, ttl) }

// reply is one answer to one probe, in any format.
type reply struct {
	ttl    int
	from   route.Addr
	millis float64
	labels []uint32
	says   saying
	// code is that of a refusal.
	code uint8
}

// assemble makes a trace of the replies, which may be in any order.
func (m measurement) assemble() route.Trace {
	replies := slices.DeleteFunc(m.replies, func(r reply) bool { return r.ttl < 1 || !r.from.Answers() })
	slices.SortStableFunc(replies, func(a, b reply) int { return cmp.Compare(a.ttl, b.ttl) })
	replies = m.untilEnd(replies)
	if m.first > 1 && len(replies) > 0 && replies[0].ttl == m.first && replies[0].says == arrived {
		replies = nil // the destination may be at any distance up to this
	}
	kept := slices.IndexFunc(replies, func(r reply) bool { return r.ttl > route.MaxHops })
	trace := route.Trace{At: m.at}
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
		trace.Route.Stop, trace.Route.Code = ending(trace.Route.Hops, atHop)
	}
	return trace
}

// summarise picks the destination if a probe arrived, or else the address that answered one TTL most often,
// the earliest if several did, and its fastest reply.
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
		if r.says == arrived {
			n += len(replies)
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
