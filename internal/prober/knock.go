package prober

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// A destination that falls silent while its last router answers may only be dropping pings, or be out of replies to UDP.
// So it is asked by TCP before its silence counts.

// knocks is how many SYNs each question takes.
const knocks = 2

// knockTest is what has come of that for one trace. Once the destination has answered, the question is by which way:
// a proxy answers for any address, even a SYN that cannot get beyond the last router, and a balancer may send SYNs round a hole.
type knockTest struct {
	pending int
	// arrived and passed say that the destination, or the trace's last router, has answered the latest question. doubted says that this is the second.
	arrived, passed, doubted bool
	// answer and router are the stamps of their replies.
	answer, router packet.Stamp
}

// onlyDestinationIsSilent reports whether a trace has gone dark just after the last router that its known route has.
func (t *tracer) onlyDestinationIsSilent() bool {
	pos := t.hops[t.last].pos
	return t.known.Stop == route.Reached && pos > 0 && pos < len(t.known.Hops) &&
		!slices.ContainsFunc(t.known.Hops[pos:len(t.known.Hops)-1], route.Addr.Answers)
}

// mayBeLastRouter reports whether the known route cannot say what lies beyond a trace's last reply.
func (t *tracer) mayBeLastRouter() bool {
	return t.last > 0 && t.last < route.MaxHops && (!t.placed(t.last) || t.known.Stop == route.Dark && t.hops[t.last].pos == len(t.known.Hops))
}

// awaitsKnock reports whether a finished trace must wait for the test, which it starts or acts on.
func (c *Core) awaitsKnock(now lease.Mono, j *job) bool {
	t, test := j.tracer, j.knock
	if delete(c.tcpOnly, t.dest); t.stop != route.Dark || !c.mayKnock(j) {
		return false
	}
	sure := t.onlyDestinationIsSilent()
	switch {
	case !sure && !t.mayBeLastRouter():
		return false
	case test == nil && sure:
		j.knock = &knockTest{}
		c.knock(now, j, route.MaxHops)
	case test == nil: // the SYNs must show that it is the last, by arriving with one more hop to live
		j.knock = &knockTest{}
		c.knock(now, j, t.last+1)
	case test.pending > 0:
	case test.arrived && !test.doubted:
		*test = knockTest{doubted: true, answer: test.answer}
		c.knock(now, j, t.last)
	case c.signatures.of(t.dest).forges(test.answer, test.router):
	case test.doubted && !test.arrived && sure:
		c.arrive(now, t, t.last+len(t.known.Hops)-t.hops[t.last].pos)
	case test.doubted && !test.arrived && test.passed:
		c.arrive(now, t, t.last+1)
	}
	return j.knock.pending > 0
}

// arrive ends the route at its destination. A gap would not do: after an outage, that reads as silence which goes on.
func (c *Core) arrive(now lease.Mono, t *tracer, ttl int) {
	t.arrive(ttl)
	if c.tcpOnly == nil || len(c.tcpOnly) >= mostRemembered {
		c.tcpOnly = tcpOnly{}
	}
	c.tcpOnly[t.dest] = aim{sighting{t.dest, now}, uint8(t.last)}
}

func (t *tracer) arrive(ttl int) {
	ttl = min(ttl, route.MaxHops)
	t.hops[ttl], t.top = hop{addr: t.dest, kind: packet.Arrived, sent: 1, replies: 1}, max(t.top, ttl)
	t.survey()
}

// tcpOnly holds the destinations that have lately answered a trace's SYNs and nothing else, with their distances.
// Checks ask them so too. Each silent one would cost another trace, and pass for a path that is still cut off.
type tcpOnly map[route.Addr]aim

// tcpOnlyFor is how soon the usual probes are tried again.
const tcpOnlyFor = 10 * time.Minute

// reaches reports whether a Check's packet would get to such a destination.
func (m tcpOnly) reaches(now lease.Mono, dest route.Addr, ttl uint8) bool {
	a, known := m[dest]
	return known && ttl >= a.ttl && now-a.at < tcpOnlyFor
}

func (c *Core) knock(now lease.Mono, j *job, ttl int) {
	test, dest, router := j.knock, j.order.Dest, j.tracer.heardAt(j.tracer.last)
	for range knocks {
		o := testOrder(dest, uint8(ttl))
		o.Purpose, o.OneOff = j.order.Purpose, j.order.OneOff
		var syn *job
		syn = c.aside(now, j, o, &test.pending, func(hop route.Addr) {
			switch hop {
			case dest:
				test.arrived, test.answer = true, syn.stamp
			case router:
				test.passed, test.router = true, syn.stamp
			}
		})
		syn.syn = true
	}
}
