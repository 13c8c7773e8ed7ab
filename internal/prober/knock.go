package prober

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// A destination that falls silent while its last router answers may only be dropping pings, or be out of replies to UDP.
// So it is asked by TCP before its silence counts. A prober of TCP asks no other way: a filter on its port is what it is there to find.

// knocks is how many SYNs each question takes.
const knocks = 2

// knockTest is what has come of that for one trace. Once the destination has answered, the question is whether it did so itself:
// a proxy on the way answers for any address, even a SYN that cannot get beyond the last router.
type knockTest struct {
	pending int
	// answered is for the latest question, and doubted says that this is the second.
	answered, doubted bool
}

// onlyDestinationIsSilent reports whether a trace has gone dark just after the last router that its known route has.
func (t *tracer) onlyDestinationIsSilent() bool {
	pos := t.hops[t.last].pos
	return t.stop == route.Dark && t.known.Stop == route.Reached && pos > 0 && pos < len(t.known.Hops) &&
		!slices.ContainsFunc(t.known.Hops[pos:len(t.known.Hops)-1], route.Addr.Answers)
}

// awaitsKnock reports whether a finished trace must wait for the test, which it starts or acts on.
func (c *Core) awaitsKnock(now lease.Mono, j *job) bool {
	t, test := j.tracer, j.knock
	switch {
	case !t.onlyDestinationIsSilent() || c.cfg.Source.Flow.Protocol == packet.TCP:
		return false
	case test == nil:
		j.knock = &knockTest{}
		c.knock(now, j, route.MaxHops)
	case test.pending > 0:
	case test.answered && !test.doubted:
		test.answered, test.doubted = false, true
		c.knock(now, j, uint8(t.last))
	case test.doubted && !test.answered:
		t.stop = route.Gap
	}
	return j.knock.pending > 0
}

func (c *Core) knock(now lease.Mono, j *job, ttl uint8) {
	test, dest := j.knock, j.order.Dest
	for range knocks {
		o := testOrder(dest, ttl)
		o.Purpose, o.OneOff = j.order.Purpose, j.order.OneOff
		c.aside(now, j, o, &test.pending, func(hop route.Addr) { test.answered = test.answered || hop == dest }).syn = true
	}
}
