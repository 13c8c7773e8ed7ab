package prober

import (
	"math"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
)

// Discovery is Doubletree's: find the far end of a path, then go backwards only until known ground.
// But known ground is not one route, since paths part at load balancers and meet again. So the atlas keeps, for each
// hop, the hop before it; that is trusted once it has been measured a few times, and measured again ever more rarely.
const (
	// proofs in a row make a hop's predecessor trusted; forkProofs do if it has ever had another.
	proofs, forkProofs = 3, 24
	// mostCarried is how many paths may take a predecessor on trust before it is measured again.
	mostCarried = 64
	// firstPaths are measured in full. A short list of destinations gains little from thrift, and can afford no wrong hop.
	firstPaths = 1000
	// An atlas is dropped when it has been idle for atlasLife, or has atlasSize spots, which is about 60 MB.
	atlasLife, atlasSize = time.Minute, 1 << 20
)

// spot is a hop at a distance. The zero spot is the vantage point.
type spot struct {
	hop route.Addr
	ttl uint8
}

// landmark is what discovery has seen of one spot.
type landmark struct {
	// before is the answering hop that came before it, and seen how often in a row that was measured.
	before spot
	seen   uint8
	// since counts the paths that had been charted when the spot was first measured, up to firstPaths.
	since uint16
	// carried counts the paths that have taken before on trust since then.
	carried uint8
	forked  bool
	// edge and transit say that a destination, or another router, has answered next.
	edge, transit bool
}

func (l landmark) trusted() bool {
	spare := int(l.seen) - proofs
	if l.forked {
		spare = int(l.seen) - forkProofs
	}
	return spare >= 0 && l.carried < mostCarried && int(l.carried) <= spare
}

// atlas is what one vantage point's discoveries share.
type atlas struct {
	marks map[spot]landmark
	paths int
	// lastRouter is the distance of the latest path's last router.
	lastRouter int
	used       lease.Mono
}

func (a *atlas) tidy(now lease.Mono) {
	if now-a.used > atlasLife || len(a.marks) >= atlasSize {
		a.marks, a.paths = nil, 0
	}
}

// guess returns the likely distance of a path's last router, from the route to a neighbouring destination if there is one.
func (a *atlas) guess(neighbour *route.Route) int {
	ttl := a.lastRouter
	if neighbour != nil {
		if ttl = len(neighbour.Hops); neighbour.Stop == route.Reached {
			ttl--
		}
	}
	return min(max(ttl, 1), route.MaxHops)
}

func (t *tracer) spotAt(ttl int) spot { return spot{t.hops[ttl].addr, uint8(ttl)} }

func (t *tracer) discoveryTries() int {
	if t.thrifty {
		return fullTries - 1
	}
	return fullTries
}

// planDiscovery tries one new TTL at a time: there are thousands of paths to do side by side, and none is in a hurry.
func (t *tracer) planDiscovery() {
	for ttl, stride := t.start, 1; t.last == 0 && ttl > 0; ttl, stride = ttl-stride, stride+1 {
		if t.ask(ttl, 1); t.open {
			return
		}
	}
	run := t.gapLimit
	if l := t.atlas.marks[t.spotAt(t.last)]; t.thrifty && l.edge && !l.transit {
		run = min(run, 2)
	}
	for d := 1; !t.ended && d <= min(run+t.namelessRun(), route.MaxHops-t.last); d++ {
		if t.ask(t.last+d, max(t.discoveryTries()+1-d, 1)); t.hops[t.last+d].misses() == 0 {
			break
		}
	}
	if t.open {
		return
	}
	for here := t.spotAt(t.last); here.ttl > 0; {
		here, _ = t.stepBack(here)
	}
	if !t.open {
		t.planProof()
	}
}

// novelties names the hops that a discovery asks again, since the route may have changed while it went from one to the next.
// That would make a link that no other path has shown. A thrifty one asks its earlier end, and others all that had answered by then.
func (t *tracer) novelties(again func(ttl int)) {
	var latest, final uint16
	for here := t.spotAt(t.last); here.ttl > 0; {
		before, carried := t.stepBack(here)
		early, late := before.ttl, here.ttl
		if t.hops[early].nth > t.hops[late].nth {
			early, late = late, early
		}
		final = max(final, t.hops[late].nth)
		if !carried && !t.vouchedFor(before, here) {
			if latest = max(latest, t.hops[late].nth); t.hops[early].answered() {
				again(int(early))
			}
		}
		here = before
	}
	for _, ttl := range t.stretches {
		if nth := t.hops[ttl].nth; !t.thrifty && nth <= latest && nth < final {
			again(ttl)
		}
	}
}

// vouchedFor reports whether other paths have shown a link. Faster ones may have charted the very change that this one
// straddles, so unless it is thrifty, the link must be older than this discovery, and the only way that is known to here.
func (t *tracer) vouchedFor(before, here spot) bool {
	l := t.atlas.marks[here]
	return l.seen > 0 && l.before == before && (t.thrifty || !l.forked && int(l.since) <= t.charted)
}

// stepBack returns the answering hop before here, and whether it was taken on trust.
// While that is not known yet it returns the zero spot. Retries of silent hops do not hold it up.
func (t *tracer) stepBack(here spot) (before spot, carried bool) {
	l := t.atlas.marks[here]
	ttl := int(here.ttl) - 1
	for ttl > int(l.before.ttl) && !t.hops[ttl].answered() {
		ttl--
	}
	if t.thrifty && l.trusted() && !t.hops[ttl].answered() {
		return l.before, true
	}
	for ttl = int(here.ttl) - 1; ttl > 0 && !t.hops[ttl].answered(); ttl-- {
		if knownSilent := t.thrifty && l.seen >= 2 && !l.forked && ttl > int(l.before.ttl); knownSilent {
			t.ask(ttl, 1)
		} else {
			t.ask(ttl, t.discoveryTries())
		}
		if t.hops[ttl].misses() == 0 {
			return spot{}, false
		}
	}
	return t.spotAt(ttl), false
}

// chart carries a finished discovery's missing hops from the atlas, and adds to that the ones it measured.
func (t *tracer) chart(carry func(ttl int, hop route.Addr)) {
	a := t.atlas
	if a.marks == nil {
		a.marks = map[spot]landmark{}
	}
	a.paths, a.lastRouter = a.paths+1, t.last-1
	for here := t.spotAt(t.last); here.ttl > 0; {
		before, carried := t.stepBack(here)
		l, arrived := a.marks[here], t.ended && int(here.ttl) == t.last
		if l.seen == 0 {
			l.since = uint16(min(a.paths, firstPaths))
		}
		switch {
		case carried:
			l.carried++
		case t.mixed(): // the link may never have been
		case l.seen > 0 && l.before != before:
			l.before, l.seen, l.carried, l.forked = before, 1, 0, true
		default:
			l.before, l.seen, l.carried = before, min(l.seen, math.MaxUint8-1)+1, 0
		}
		if !arrived {
			a.marks[here] = l // no other path comes to this destination
		}
		if before.ttl > 0 {
			b, adjacent := a.marks[before], arrived && before.ttl+1 == here.ttl
			b.edge, b.transit = b.edge || adjacent, b.transit || !adjacent
			if a.marks[before] = b; carried {
				carry(int(before.ttl), before.hop)
			}
		}
		here = before
	}
}
