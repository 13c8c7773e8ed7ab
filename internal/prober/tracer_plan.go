package prober

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// fullTries leaves one hop in 15,000 wrongly silent at 4% loss.
	fullTries = 3
	// darkProbes must go unanswered, among at most darkWitnesses hops, the destination included, for a route to be dark.
	darkProbes, darkWitnesses = 6, 3
	// darkSpan is the least time over which they are sent. A router that has used up its ration of replies is
	// silent for the rest of that second, and a reply by satellite takes most of one.
	darkSpan = 900 * time.Millisecond
	// hostSpan takes its place for a host that rations its replies, if no ping may ask it. All who probe it may share that ration.
	hostSpan = 4 * darkSpan
	// longestRun is the longest silent run that is crossed when the destination is known to lie beyond it.
	longestRun = 16
	// samples is how many packets ask a TTL that has had two addresses, to tell a change from balancing by packet.
	samples = 5
	// forkSamples in a row take the new side of a two-way balancer one time in 32, given that the first did.
	forkSamples = 6
)

// plan decides which packets to send next, and reports whether the trace is complete.
func (t *tracer) plan() bool {
	for _, slot := range t.wanted {
		t.hops[slot].wanted = 0
	}
	t.wanted, t.open = t.wanted[:0], false
	t.survey()
	if t.style == discovery {
		t.planDiscovery()
	} else {
		t.planRoute()
	}
	if t.planControl(); !t.open {
		t.dropUnprovenSilence()
		t.placeFarRefusal()
	}
	return !t.open
}

func (t *tracer) planRoute() {
	if t.style == local && t.last == 0 && t.planOpening() {
		return
	}
	for lo, hi := range t.stretches {
		t.planStretch(lo, hi)
	}
	if !t.ended {
		t.planRest()
	}
	t.planProof()
}

// planProof asks hops again until it is clear whether the route held still.
func (t *tracer) planProof() {
	if t.loneLap {
		t.ask(farSlot, fullTries)
	}
	t.planRepeats()
	t.planLastSilence()
	if !t.open && t.takeSecondLook() {
		t.planRepeats()
	}
}

// planControl asks a hop that should answer, if nothing else has shown that the prober could hear when a reply failed
// to come. That is needed at the end, and before a run of silence passes for deafness. A busy prober needs neither.
func (t *tracer) planControl() {
	switch quiet := t.silentAt() - t.sight.lastReply; {
	case quiet <= 0:
		t.controls = 0
	case t.open && quiet < darkSpan/3, !t.open && t.asKnown():
	case t.hops[max(t.last, 1)].pending > 0:
		t.open = true
	case t.controls < fullTries:
		t.controls++
		t.send(max(t.last, 1), 1)
	}
}

// window is how many TTLs are explored at once in one direction: each one more saves time and may waste a packet.
func (t *tracer) window() int { return [...]int{whole: 3, local: 2}[t.style] }

// send wants n more packets for a slot.
func (t *tracer) send(slot, n int) {
	for h := &t.hops[slot]; int(h.wanted) < n; h.wanted++ {
		t.wanted, t.open = append(t.wanted, uint8(slot)), true
	}
}

// ask keeps a slot in question until it answers or has been tried so often. It suits a hop that should answer.
func (t *tracer) ask(slot, tries int) {
	switch h := &t.hops[slot]; {
	case h.answered(), h.nameless:
	case h.pending > 0:
		t.open = true
	case int(h.sent) < tries:
		t.send(slot, 1)
	}
}

// press is ask with retries side by side. It suits a hop that, once silent, will probably need them all.
func (t *tracer) press(slot, tries int) {
	if h := &t.hops[slot]; !h.answered() && !h.nameless && h.misses() > 0 {
		t.send(slot, min(tries-int(h.sent), 2*h.misses()-int(h.pending)))
	}
	t.ask(slot, tries)
}

// askKnown asks a TTL on known ground, where only a hop that should answer is worth a retry.
func (t *tracer) askKnown(ttl, pos int) {
	if t.reliable(pos) {
		t.ask(ttl, t.tries)
	} else {
		t.ask(ttl, 1)
	}
}

// reliable reports whether a hop of the known route can be counted on to answer.
func (t *tracer) reliable(pos int) bool { return t.known.At(pos).Answers() && !t.spare.Has(pos) }

// passesOver reports whether the known hop that lies d beyond the last reply is spared, since one after it may yet answer.
func (t *tracer) passesOver(d, ahead int) bool {
	pos := t.hops[t.last].pos
	for next := d + 1; t.style == whole && t.spare.Has(pos+d) && next <= ahead; next++ {
		if t.reliable(pos + next) {
			return t.hops[t.last+next].misses() == 0
		}
	}
	return false
}

// planOpening looks for a first reply, near the start and then at every third TTL below it.
// It reports false when it has given up.
func (t *tracer) planOpening() bool {
	t.ask(t.start, 1)
	if t.purpose == probe.Triage {
		t.hops[t.start].owed = 2 // a mismatch may be mere balancing by packet
		t.send(t.start, 2-int(t.hops[t.start].sent))
	}
	t.ask(max(t.start-1, 1), 1)
	t.ask(min(t.start+1, route.MaxHops), 1)
	if t.open {
		return true
	}
	for ttl := t.start - 2; ttl >= 1; ttl -= 3 {
		t.ask(ttl, 1)
	}
	return t.open
}

// planStretch settles the TTLs between two answering hops.
func (t *tracer) planStretch(lo, hi int) {
	unchanged := t.unchanged(lo, hi)
	searching := !unchanged && t.placed(lo) && t.placed(hi) && t.search(lo, hi)
	for ttl := lo + 1; ttl < hi; ttl++ {
		switch {
		case unchanged && t.ended && ttl == t.last-1 && !t.known.At(ttl-t.shift(lo)).Answers():
			t.press(ttl, t.tries) // one lost packet would hide that the end has come nearer
		case unchanged && !t.carries(lo, ttl):
			t.askKnown(ttl, ttl-t.shift(lo))
		case !unchanged && (t.mustMeasure(ttl) || t.hops[ttl].sent > 0 && !searching):
			t.press(ttl, t.triesAfter(lo, ttl))
		}
	}
	if !t.placed(hi) {
		t.walk(hi-1, lo, -1)
	}
	if !t.placed(lo) {
		t.walk(lo+1, hi, +1)
	}
}

// triesAfter is how often to ask a TTL in a changed stretch that follows lo. Where the known route has a spared hop,
// silence is most likely that hop's.
func (t *tracer) triesAfter(lo, ttl int) int {
	if t.placed(lo) && t.spare.Has(ttl-t.shift(lo)) {
		return 1
	}
	return t.tries
}

// walk explores from new ground towards stop. Silence does not hold it up.
func (t *tracer) walk(from, stop, step int) {
	for ttl, room := from, t.window(); ttl != stop && room > 0; ttl += step {
		if t.hops[ttl].misses() == 0 {
			t.ask(ttl, 1)
			room--
		}
	}
}

// search narrows down where the route grew or shrank between two hops of the known one.
// It reports false once every TTL between them has had a packet.
func (t *tracer) search(lo, hi int) bool {
	var space [route.MaxHops]int
	untried := space[:0]
	for ttl := lo + 1; ttl < hi; ttl++ {
		switch h := &t.hops[ttl]; {
		case h.sent == 0:
			untried = append(untried, ttl)
		case h.misses() == 0:
			t.open = true
			return true
		}
	}
	for i, n := 1, t.window(); i <= n && len(untried) > 0; i++ {
		t.ask(untried[len(untried)*i/(n+1)], 1)
	}
	return len(untried) > 0
}

// planRest settles what lies beyond the last reply.
func (t *tracer) planRest() {
	last, placed := t.last, t.placed(t.last)
	// ahead counts the known hops still to come.
	ahead := 0
	if placed {
		ahead = len(t.known.Hops) - t.hops[last].pos
	}
	if t.style == local && placed && last+ahead <= route.MaxHops && t.backOnRoute(ahead) {
		t.carryRest = true
		return
	}
	if t.style == local {
		t.ask(t.start, 1)
	}
	ahead = min(ahead, route.MaxHops-last)
	for d := 1; d <= ahead && t.style == whole; d++ {
		if (last+d > t.skip || t.hops[min(t.skip+1, route.MaxHops)].misses() > 0) && !t.passesOver(d, ahead) {
			t.ask(last+d, 1)
		}
	}
	if t.style == whole && last < t.skip && t.hops[t.skip+1].misses() == 0 {
		return
	}
	sameEnd := placed && ahead == 0 && (len(t.known.Hops) > 0 || t.known.Stop == route.Dark)
	if sameEnd || t.known.Stop.Broken() && t.hops[last+1].misses() > 0 {
		t.ask(farSlot, 1) // the route may have healed behind a run of silent hops
	}
	reach := t.planWitnesses(ahead)
	if t.style == local && t.stop == route.Dark && t.known.Stop == route.Reached && placed && last >= t.start-1 {
		return // the destination's silence is proof enough, and the order has said where the hole begins
	}
	t.planRun(max(t.runLimit(sameEnd)+t.namelessRun(), reach), ahead, sameEnd)
	if sameEnd && t.known.Stop == route.Dark && !t.hops[farSlot].answered() {
		t.stop = route.Dark
	}
}

// backOnRoute reports whether a local trace whose last reply is on the known route may carry the hops ahead of it.
// A reply at the start itself is not enough, since a black hole may begin just after it.
func (t *tracer) backOnRoute(ahead int) bool {
	if t.last < t.start || t.known.Stop.Broken() || ahead == 0 {
		return false
	}
	for d := 1; d <= ahead && t.last == t.start; d++ {
		if t.reliable(t.hops[t.last].pos+d) || t.known.Stop == route.Reached {
			return false
		}
	}
	return true
}

// runLimit is how many silent hops after the last reply end the trace.
func (t *tracer) runLimit(sameEnd bool) int {
	switch far := &t.hops[farSlot]; {
	case far.answered() && far.kind != packet.Expired:
		return max(t.gapLimit, longestRun)
	case sameEnd && t.known.Stop == route.Gap && t.purpose != probe.Request:
		return min(t.gapLimit, 2)
	}
	return t.gapLimit
}

// planRun explores the next length TTLs after the last reply, of which the first ahead are known ground.
func (t *tracer) planRun(length, ahead int, sameEnd bool) {
	room := t.window()
	if ahead > 0 && t.known.Stop == route.Reached && t.hops[t.last+ahead].misses() == 0 {
		length = min(length, ahead) // nothing lies beyond the destination
	}
	for d := 1; d <= length && t.last+d <= route.MaxHops && room > 0; d++ {
		if t.passesOver(d, ahead) {
			continue
		}
		ttl, tries := t.last+d, 1
		if d > ahead && (!sameEnd || t.known.Stop != route.Gap) {
			// A lost reply hides the rest of the route only if all the hops after it are silent too.
			tries = max(fullTries+1-d, 1)
		}
		t.press(ttl, tries)
		switch {
		case t.hops[ttl].misses() > 0:
			room++
		case d > ahead || t.known.At(t.hops[t.last].pos+d).Answers():
			room--
		}
	}
}

// planWitnesses presses the hops that are known to answer beyond the last reply, once the first has not.
// If they all stay silent the route is dark. It returns how far ahead they reach.
func (t *tracer) planWitnesses(ahead int) (reach int) {
	var space [darkWitnesses]int
	witnesses := space[:0]
	most, destAnswers := darkWitnesses, t.known.Stop == route.Reached && !t.destRations
	if destAnswers {
		most--
	}
	for d := 1; d <= ahead && len(witnesses) < most; d++ {
		if pos := t.hops[t.last].pos + d; t.reliable(pos) && !t.hops[t.last+d].nameless && (!t.destRations || pos < len(t.known.Hops)) {
			witnesses, reach = append(witnesses, t.last+d), d
		}
	}
	destAnswers = destAnswers || t.known.Stop == route.Reached && t.byErrors && t.mayPing && len(witnesses) == 0 // pings have no ration
	lead := t.last + 1
	if len(witnesses) > 0 {
		lead = witnesses[0]
	}
	if t.hops[lead].misses() == 0 {
		return reach
	}
	if destAnswers {
		t.pings = t.byErrors && (len(witnesses) == 0 || lead == t.last+ahead)
		witnesses = append(witnesses, farSlot)
	}
	if t.hops[farSlot].answered() {
		for _, slot := range witnesses {
			t.ask(slot, fullTries)
		}
		return reach
	}
	for _, slot := range witnesses {
		tries := (darkProbes + len(witnesses) - 1) / len(witnesses)
		if slot == farSlot && t.pings {
			tries += darkProbes // the datagrams may all have met a ration
		}
		t.press(slot, tries)
		t.stop = route.Dark
	}
	if len(witnesses) > 0 {
		t.planVigil(witnesses[0])
	}
	return reach
}

// planVigil draws a witness's silence out over darkSpan, or hostSpan.
func (t *tracer) planVigil(witness int) {
	h := &t.hops[witness]
	if h.sent == 0 {
		return
	}
	t.witness = witness
	span := darkSpan
	if t.waitsForHost() {
		span = hostSpan
	}
	if h.lastSent-h.firstSent < span {
		t.ask(witness, int(h.sent)+1)
	}
}

// waitsForHost reports whether only the destination is silent, and may be out of replies to the only packets that count.
func (t *tracer) waitsForHost() bool { return t.pings && !t.mayPing }

// planRepeats sends the packets that are owed to hops which have answered already.
func (t *tracer) planRepeats() {
	for lo, hi := range t.stretches {
		// A hop that has fallen silent may have left the route, which the one before it can show.
		if h := &t.hops[hi]; lo > 0 && h.replies == h.repliesBefore && h.sent >= h.owed && h.pending == 0 && t.hops[lo].repliesBefore == 0 {
			t.insist(lo)
		}
	}
	for ttl := 1; ttl <= t.last; ttl++ {
		h := &t.hops[ttl]
		if h.flips == 1 {
			h.owed = max(h.owed, samples)
		}
		if h.answered() && h.owed > 0 {
			t.send(ttl, int(h.owed)-int(h.sent))
			if h.replies == h.repliesBefore && h.pending == 0 && h.sent < h.owed+fullTries-1 {
				t.send(ttl, 1) // a second look that draws no reply shows nothing
			}
			t.open = t.open || h.pending > 0
		}
	}
}

// insist asks a hop again, and does not take silence for agreement.
func (t *tracer) insist(ttl int) {
	h := &t.hops[ttl]
	h.owed, h.repliesBefore = max(h.owed, h.sent+1), h.replies
}

// takeSecondLook picks hops to ask again, to show that the route held still while it was measured.
// It reports false if there are none.
func (t *tracer) takeSecondLook() (found bool) {
	again := func(ttl int) {
		if ttl > 0 {
			t.hops[ttl].owed, found = t.hops[ttl].sent+1, true
		}
	}
	switch {
	case t.mixed():
		for _, ttl := range t.stretches {
			if h := &t.hops[ttl]; h.flips == 0 && h.nth < t.changedBy && !h.doubted {
				h.doubted = true
				again(ttl)
			}
		}
	case !t.lookedAgain && t.style == discovery:
		t.lookedAgain = true
		t.novelties(again)
	case !t.lookedAgain:
		t.lookedAgain = true
		t.suspects(func(ttl int) {
			if ttl > 0 {
				t.insist(ttl)
				found = true
			}
		})
		found = t.testForks() || found
	}
	return found
}

// testForks asks the first hop of each zone several times, unless the path is known to have moved. A router that
// balances packet by packet is then heard to send some the old way, and its other choice is not taken for a change.
func (t *tracer) testForks() (found bool) {
	if t.purpose != probe.Triage && t.purpose != probe.Reach || len(t.known.Hops) == 0 {
		return false
	}
	for lo, hi := range t.stretches {
		filled := !t.placed(hi) && t.placed(lo) && !t.known.At(hi-t.shift(lo)).Answers() && hi < t.last && t.placed(hi+1) && t.shift(hi+1) == t.shift(lo)
		if h := &t.hops[hi]; t.placed(lo) && !t.unchanged(lo, hi) && !filled && h.flips == 0 {
			h.owed, found = max(h.owed, h.sent+1, forkSamples), true
		}
	}
	return found
}

// suspects names the hops whose replies would be out of date had the route changed during the trace:
// the first that was a surprise, and those beside a change that answered before it.
func (t *tracer) suspects(again func(ttl int)) {
	for ttl := t.last + 1; ttl <= t.top && t.stop != route.Loop; ttl++ {
		if t.hops[ttl].answered() && t.hops[ttl].kind == packet.Expired {
			again(t.last)
		}
	}
	// A black hole may have begun before the last hop, just after that had answered.
	if h := &t.hops[t.last]; t.stop == route.Dark && t.witness > 0 && !t.spare.Has(h.pos) && (h.replies < h.sent || h.lastSent <= t.hops[t.witness].firstSent) {
		again(t.last)
	}
	surprise := 0
	for _, ttl := range t.stretches {
		if len(t.known.Hops) == 0 {
			again(ttl)
		} else if t.hops[ttl].pos != ttl && (surprise == 0 || t.hops[ttl].nth < t.hops[surprise].nth) {
			surprise = ttl
		}
	}
	again(surprise)
	for lo, hi := range t.stretches {
		for _, ttl := range [...]int{lo, hi} {
			if !t.unchanged(lo, hi) && t.hops[ttl].nth < t.hops[surprise].nth {
				again(ttl)
			}
		}
	}
}
