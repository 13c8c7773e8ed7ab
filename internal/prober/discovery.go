package prober

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
)

// A discovery finds the far end of a path, and then measures every hop backwards. It takes no hop from other paths,
// since paths part at load balancers and meet again. What those have shown only says which hops to ask twice.
const (
	// An atlas is dropped when it has been idle for atlasLife, or has atlasSize spots, which is about 60 MB.
	atlasLife, atlasSize = time.Minute, 1 << 20
	// runTries is the least that a hop beyond the last reply is asked. One lost reply must not cut a route short.
	runTries = 2
)

// spot is a hop at a distance. The zero spot is the vantage point.
type spot struct {
	hop route.Addr
	ttl uint8
}

// landmark is what discovery has seen of one spot.
type landmark struct {
	// before is the answering hop that first came before it, and forked says that another has since.
	before spot
	forked bool
	// since counts the paths that had been charted when the spot was first measured.
	since uint32
}

// atlas is what one vantage point's discoveries share.
type atlas struct {
	marks map[spot]landmark
	paths uint32
	// lastRouter is the distance of the latest path's last router.
	lastRouter int
	used       lease.Mono
}

func (a *atlas) tidy(now lease.Mono) {
	if now-a.used > atlasLife || len(a.marks) >= atlasSize {
		a.marks = nil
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

// planDiscovery tries one new TTL at a time: there are thousands of paths to do side by side, and none is in a hurry.
func (t *tracer) planDiscovery() {
	for ttl, stride := t.start, 1; t.last == 0 && ttl > 0; ttl, stride = ttl-stride, stride+1 {
		if t.ask(ttl, 1); t.open {
			return
		}
	}
	for d := 1; !t.ended && d <= min(t.gapLimit+t.namelessRun(), route.MaxHops-t.last); d++ {
		if t.ask(t.last+d, max(fullTries+1-d, runTries)); t.hops[t.last+d].misses() == 0 {
			break
		}
	}
	if t.open {
		return
	}
	// Retries of silent hops do not hold up the way back.
	for ttl := t.last - 1; ttl > 0; ttl-- {
		if t.ask(ttl, fullTries); !t.hops[ttl].answered() && t.hops[ttl].misses() == 0 {
			break
		}
	}
	if !t.open {
		t.planProof()
	}
}

// novelties names the hops that a discovery asks again, since the route may have changed while it went from one to the next.
// That would make a link that no other path has shown. It asks all the hops that had answered by then.
func (t *tracer) novelties(again func(ttl int)) {
	var latest, final uint16
	for lo, hi := range t.stretches {
		late := max(t.hops[lo].nth, t.hops[hi].nth)
		if final = max(final, late); !t.vouchedFor(t.spotAt(lo), t.spotAt(hi)) {
			latest = max(latest, late)
		}
	}
	for _, ttl := range t.stretches {
		if nth := t.hops[ttl].nth; nth <= latest && nth < final {
			again(ttl)
		}
	}
}

// vouchedFor reports whether other paths have shown a link. Faster ones may have charted the very change that this one
// straddles, so the link must be older than this discovery, and the only way that is known to here.
func (t *tracer) vouchedFor(before, here spot) bool {
	l, seen := t.atlas.marks[here]
	return seen && l.before == before && !l.forked && l.since <= t.charted
}

// chart adds a finished discovery's links to the atlas.
func (t *tracer) chart() {
	a := t.atlas
	a.paths, a.lastRouter = a.paths+1, t.last-1
	if t.mixed() {
		return // its links may never have been
	}
	if a.marks == nil {
		a.marks = map[spot]landmark{}
	}
	for lo, hi := range t.stretches {
		if t.ended && hi == t.last {
			break // no other path comes to this destination
		}
		l, seen := a.marks[t.spotAt(hi)]
		if !seen {
			l = landmark{before: t.spotAt(lo), since: a.paths}
		}
		l.forked = l.forked || l.before != t.spotAt(lo)
		a.marks[t.spotAt(hi)] = l
	}
}
