package prober

import (
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// Linux rations its errors for each source, and every reply to UDP is one, as is every router's. So the prober's other probes can leave
// all the witnesses of a sound route silent. Before their silence counts, a probe that each has just answered is sent again,
// a few times at once. The silence of one that is short of replies to those shows nothing.

const (
	// rationChecks ask it, and at least two must go unanswered.
	rationChecks = 3
	// plenty is more replies than Linux gives in a trace's time. A router that has given so many is not asked, so a large hole costs few tests.
	// Its ration may be new, though. With UDP no later check could tell, so there only the replies since the silence began count.
	plenty = 16
)

// rationTest is what has come of that for one router or host.
type rationTest struct{ ignored int }

func (r *rationTest) short() bool { return r.ignored >= rationChecks-1 }

func (c *Core) testRation(now lease.Mono, j *job, r *rationTest, pending *int, dest route.Addr, ttl uint8) {
	for range rationChecks {
		c.aside(now, j, testOrder(dest, ttl), pending, func(hop route.Addr) {
			if !hop.Answers() {
				r.ignored++
			}
		})
	}
}

// witnessTest is that of the routers whose silence would make a route dark, by their places on the known route.
type witnessTest struct {
	pending int
	since   lease.Mono
	routers map[int]*rationTest
}

// awaitsWitnesses reports whether a finished trace must wait for the test, which it starts or acts on.
// The trace then goes on without the routers that are short, and pings the destination if none is left.
func (c *Core) awaitsWitnesses(now lease.Mono, j *job) bool {
	t, test := j.tracer, j.witnesses
	if t.stop != route.Dark || t.witness == 0 || !t.placed(t.last) || t.known.Stop != route.Gap && (t.known.Stop != route.Reached || !t.byErrors) {
		return false
	} else if test == nil {
		test = &witnessTest{since: t.hops[t.witness].firstSent, routers: map[int]*rationTest{}}
		j.witnesses = test
	} else if test.pending > 0 {
		return true
	}
	spared := t.spare
	for pos := t.hops[t.last].pos + 1; pos <= len(t.known.Hops); pos++ {
		ttl, router := pos+t.shift(t.last), t.known.At(pos)
		if router == t.dest || !t.reliable(pos) || ttl > route.MaxHops || t.hops[ttl].misses() == 0 {
			continue
		}
		_, given := c.lately.by(router, test.since)
		if r := test.routers[pos]; r != nil {
			// One that has answered nothing since may be behind a hole that began just then.
			if given > 0 && r.short() {
				t.spare.Add(pos)
			}
		} else if other, n := c.lately.by(router, j.began-rationStep); n > 0 && (n < plenty || t.byErrors && given < plenty) && c.permitted(other.addr) {
			r = &rationTest{}
			test.routers[pos] = r
			// The path's own probe goes first. If a reply is left for the others, it would have had one.
			c.aside(now, j, testOrder(t.dest, uint8(ttl)), &test.pending, func(hop route.Addr) {
				if hop == router {
					r.ignored += rationChecks
				}
			})
			c.testRation(now, j, r, &test.pending, other.addr, other.ttl)
		}
	}
	if t.spare != spared {
		c.advance(now, j)
		return true
	}
	return test.pending > 0
}

// siblingTest is that of the destination, once it has ignored pings too. A host that is out of replies for one of its addresses
// has given them to the others, so it asks the nearest that has just answered.
type siblingTest struct {
	rationTest
	pending           int
	sameRouter, pings bool
}

// awaitsSibling reports whether a finished trace must wait for the test, which it starts or acts on.
// The silence of a host that is short of replies counts only if it is known to answer pings.
func (c *Core) awaitsSibling(now lease.Mono, j *job) bool {
	t := j.tracer
	if t.stop != route.Dark || !t.pings || t.last == 0 {
		return false
	} else if j.sibling == nil {
		j.sibling = c.askSibling(now, j)
	}
	switch test := j.sibling; {
	case test.pending > 0:
		return true
	case test.sameRouter && test.short():
		if !test.pings || !t.mayPing {
			t.stop = route.Gap
		}
	case t.destRations && !c.signatures.of(t.dest).pings:
		t.stop = route.Gap
	}
	return false
}

func (c *Core) askSibling(now lease.Mono, j *job) *siblingTest {
	t, test := j.tracer, &siblingTest{}
	sibling := c.lately.nearest(t.dest, j.began-rationStep, func(dest route.Addr) bool {
		return c.permitted(dest) && c.cfg.Source.Shaped(c.shapes[dest]).Flow.Protocol == packet.UDP
	})
	if router := t.hops[t.last].addr; sibling.Answers() {
		c.aside(now, j, testOrder(sibling, uint8(t.last), uint8(t.last)), &test.pending, func(hop route.Addr) { test.sameRouter = hop == router })
		c.testRation(now, j, &test.rationTest, &test.pending, sibling, route.MaxHops)
		c.aside(now, j, testOrder(sibling, route.MaxHops), &test.pending, func(hop route.Addr) { test.pings = hop == sibling }).ping = true
	}
	return test
}

// heedPings ends an outage that took a destination's pings by their return, since its host may have no other reply to give.
// A gap would read as silence that goes on.
func (c *Core) heedPings(t *tracer) {
	s, far := c.signatures.of(t.dest), &t.hops[farSlot]
	switch {
	case t.stop == route.Dark && t.pings && t.mayPing:
		s.lostPings = true
		c.signatures.set(t.dest, s)
	case t.stop == route.Gap && s.lostPings && t.known.Stop == route.Reached && t.placed(t.last) && far.answered() && far.kind == packet.Arrived:
		t.arrive(t.shift(t.last) + len(t.known.Hops))
	}
}
