package prober

import (
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// The host that ends a route, by arrival or refusal, answers every TTL from its own on. So a silent TTL just before it
// is either a router, or the end itself with a reply that was lost or rationed. This file tells them apart.
const (
	// endTries leaves one route in 100,000 with a silent hop that is really its end, at 10% loss.
	endTries = 5
	// The end has replies to spare once it has answered endProofs packets that each left just after one for the silent TTL.
	// It gets mostEndControls of them, which at 10% loss is too few one time in 18,000.
	endProofs, mostEndControls = 2, 6
)

// endTest is the test of the silence before the end.
type endTest struct {
	// ttl is the end's when the test began, and replies how often it had answered there.
	ttl           int
	sent, replies uint8
	// tries is how many packets the silent TTL gets before the first control.
	tries uint8
}

// beforeEnd returns the last TTL before the end that answered.
func (t *tracer) beforeEnd() int {
	ttl := t.last - 1
	for ttl > 0 && !t.hops[ttl].answered() {
		ttl--
	}
	return ttl
}

func (t *tracer) endsAfterSilence() bool {
	return (t.stop == route.Reached || t.stop == route.Unreachable) && t.last > 1 && !t.asKnown() &&
		!t.hops[t.last-1].answered() && !t.hops[t.last-1].nameless
}

// planLastSilence asks a silent TTL just before a newly found end again, once the rest is settled. If the silence is new,
// each packet is followed by one that the end must answer.
func (t *tracer) planLastSilence() {
	if !t.endsAfterSilence() {
		return
	}
	silent, end, test := &t.hops[t.last-1], &t.hops[t.last], &t.endTest
	if test.ttl != t.last {
		if t.open {
			return
		}
		*test = endTest{ttl: t.last, sent: end.sent, replies: end.replies, tries: max(silent.sent, endTries-endProofs)}
	}
	if t.unchanged(t.beforeEnd(), t.last) {
		t.press(t.last-1, int(test.tries)+endProofs)
		return
	}
	controls := int(end.sent - test.sent)
	due := min(controls+endProofs-int(end.replies-test.replies)-int(end.pending), mostEndControls)
	for n := controls + 1; n <= due; n++ {
		t.send(t.last-1, int(test.tries)+n-int(silent.sent))
		t.send(t.last, n-controls)
	}
	t.open = t.open || silent.pending > 0 || end.pending > 0
}

// dropUnprovenSilence moves an end that was out of replies to where the known route has it, or else to just after the last reply.
func (t *tracer) dropUnprovenSilence() {
	if !t.endsAfterSilence() || t.hops[t.last].replies-t.endTest.replies >= endProofs {
		return
	}
	lo := t.beforeEnd()
	at := lo + 1
	if t.placed(lo) && t.placed(t.last) {
		at = t.hops[t.last].pos + t.shift(lo)
	}
	for ttl := at; ttl < t.last; ttl++ {
		if t.hops[ttl].nameless {
			at = ttl + 1
		}
	}
	if at < t.last {
		t.hops[at] = t.hops[t.last]
		t.survey()
	}
}

// placeFarRefusal ends the route with a refusal that only the packet with the highest TTL drew, at the nearest place that it can have.
func (t *tracer) placeFarRefusal() {
	far := t.hops[farSlot]
	if t.ended || !far.answered() || far.kind != packet.Unreachable {
		return
	}
	at := t.last + 1
	if pos := t.find(far.addr, t.hops[t.last].pos, 0); pos > 0 && t.placed(t.last) {
		at = min(pos+t.shift(t.last), route.MaxHops)
	}
	t.hops[at], t.top = far, max(t.top, at)
	t.survey()
}
