package prober

import (
	"math/bits"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
)

// A host that is out of replies for one of its addresses has given them to the others. So before a destination's silence
// to UDP counts, the nearest address that has just answered is asked a few times at once. If that lies behind the
// same router, and is short of replies too, the silence shows nothing.

// siblingChecks ask it, and at least two must go unanswered.
const siblingChecks = 3

// arrivals holds the destinations that have lately answered.
type arrivals struct {
	ring [512]sighting
	n    int
}

func (a *arrivals) add(dest route.Addr, sent lease.Mono) {
	a.ring[a.n%len(a.ring)], a.n = sighting{dest, sent}, a.n+1
}

// nearest returns the other destination that shares the longest prefix with one, of those that have answered since a time.
func (a *arrivals) nearest(dest route.Addr, since lease.Mono) (best route.Addr) {
	longest := -1
	for _, s := range a.ring[:min(a.n, len(a.ring))] {
		if n := sharedBits(dest, s.addr); s.at >= since && s.addr != dest && n > longest {
			best, longest = s.addr, n
		}
	}
	return best
}

func sharedBits(a, b route.Addr) int {
	for i := range a {
		if a[i] != b[i] {
			return 8*i + bits.LeadingZeros8(a[i]^b[i])
		}
	}
	return 8 * len(a)
}

// siblingTest is what has come of that for one trace.
type siblingTest struct {
	pending, ignored int
	sameRouter       bool
}

// awaitsSibling reports whether a finished trace must wait for the test, which it starts or acts on.
func (c *Core) awaitsSibling(now lease.Mono, j *job) bool {
	t, test := j.tracer, j.sibling
	switch {
	case t.stop != route.Dark || !t.pings || t.last == 0:
		return false
	case test != nil:
		if test.pending == 0 && test.sameRouter && test.ignored >= siblingChecks-1 {
			t.stop = route.Gap
		}
		return test.pending > 0
	}
	sibling := c.arrivals.nearest(t.dest, j.began-rationStep)
	if !sibling.Answers() || !c.permitted(sibling) {
		return false
	}
	test = &siblingTest{}
	check := func(read func(route.Addr), ttls ...uint8) {
		c.aside(now, j, testOrder(sibling, ttls...), &test.pending, read)
	}
	router := t.hops[t.last].addr
	check(func(hop route.Addr) { test.sameRouter = hop == router }, uint8(t.last), uint8(t.last))
	for range siblingChecks {
		check(func(hop route.Addr) {
			if !hop.Answers() {
				test.ignored++
			}
		}, route.MaxHops)
	}
	j.sibling = test
	return true
}
