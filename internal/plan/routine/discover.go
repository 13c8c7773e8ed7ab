package routine

import (
	"math"
	"net/netip"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// rediscoverShare of the budget goes to paths on which nothing has answered, or whose probes could not be sent.
const rediscoverShare = 0.05

// discoveryCost is how many probes it takes to discover one route, by the prober's BenchmarkDiscovery.
const discoveryCost = 22

// watchBesideDiscovery returns the watch's part of the budget during a discovery. That is the part of the paths that are known,
// so each is watched as it will be afterwards. It stops at a half, or the last paths would never be found.
func watchBesideDiscovery(paths, unrouted, budget int) float64 {
	if float64(paths) <= 60*probe.WatchShare*float64(budget) { // a fifth gets round them all in a minute
		return probe.WatchShare
	}
	return min(max(1-float64(unrouted)/float64(paths), probe.WatchShare), probe.MostYield)
}

// DiscoveryTime estimates how long a vantage point needs for its paths that have no route.
func DiscoveryTime(paths, unrouted, budget int) time.Duration {
	const steps = 32
	seconds := 0.0
	for i := range steps {
		left := unrouted * (2*i + 1) / (2 * steps)
		seconds += float64(unrouted) / steps * discoveryCost / (float64(max(budget, 1)) * (1 - watchBesideDiscovery(paths, left, budget)))
	}
	return time.Duration(seconds * float64(time.Second))
}

// yieldToWatch has the discoveries among some orders leave the watch its part. The prober gives them what the watch does not use.
func (v *Beat) yieldToWatch(orders []probe.Order) {
	for i := range orders {
		if orders[i].Purpose == probe.Discover {
			part := watchBesideDiscovery(int(v.Routes.Tracked().GetCardinality()), int(v.Routes.Unrouted().GetCardinality()), v.Budget())
			orders[i].Yield = uint8(math.Round(100 * part))
		}
	}
}

// discoveries returns the tasks for paths that have no route. The barren ones come last, and slowly.
func (p *Routine) discoveries(now route.Time, v *Beat) func() (spend.Task, bool) {
	untried := v.Routes.Unrouted()
	if !v.barren.IsEmpty() {
		v.barren.And(untried)
		untried = roaring.AndNot(untried, &v.barren)
	}
	again := v.forBarren.Limit(now, rediscoverShare, v.Budget(), func() (spend.Task, bool) {
		return p.discoverOne(now, v, func() (routeset.Dest, bool) { return p.drawFree(v, &v.barren) }, false)
	})
	draw := p.byRank(v, untried)
	return func() (spend.Task, bool) {
		if t, ok := p.discoverOne(now, v, draw, true); ok {
			return t, true
		}
		return again()
	}
}

// anywhere stands for all the routers of a vantage point that has discovered none.
var anywhere = route.AddrOf(netip.IPv6Loopback())

// discoverOne takes a new path to cross the same routers as the last, or for a first one as the shard's last.
func (p *Routine) discoverOne(now route.Time, v *Beat, draw func() (routeset.Dest, bool), due bool) (spend.Task, bool) {
	likely := v.latest.Hops
	if len(likely) == 0 {
		likely = append([]route.Addr{anywhere}, p.latest.Hops...)
	}
	if d, ok := draw(); ok {
		return p.spend.Discovery(now, d, likely, due)
	}
	return spend.Task{}, false
}

// drawFree looks for one of some paths that may be probed now.
func (p *Routine) drawFree(v *Beat, among *roaring.Bitmap) (routeset.Dest, bool) {
	for i := 0; i < spend.Refusals && !among.IsEmpty(); i++ {
		if d := term.Some(p.rng, among); v.MayProbe(d) {
			return d, true
		}
	}
	return 0, false
}

// noteDiscovery takes in a trace, and reports whether its path has a route now.
func (p *Routine) noteDiscovery(v *Beat, f *shard.Finding) (routed bool) {
	routed = !v.Routes.Unrouted().Contains(uint32(f.Dest))
	if routed && f.Verdict == shard.Unknown {
		v.latest, p.latest = f.Result.Trace.Route, f.Result.Trace.Route
	}
	if !routed && f.Verdict == shard.NoReply {
		v.barren.Add(uint32(f.Dest))
	}
	if routed && v.barren.CheckedRemove(uint32(f.Dest)) {
		// Paths often come back together, so each that does has two more tried at once.
		for i := 0; i < 2 && !v.barren.IsEmpty(); i++ {
			v.barren.Remove(uint32(term.Some(p.rng, &v.barren)))
		}
	}
	return routed
}

// NoteUnsent has a path wait, whose probes the prober could not send.
func (v *Beat) NoteUnsent(now route.Time, d routeset.Dest) {
	if v.Routes.Unrouted().Contains(uint32(d)) {
		v.barren.Add(uint32(d))
	} else {
		v.chores.putOff(now, d)
	}
}

// CountUnrouted returns how many paths have yet to be traced. A barren one has been, and had no route to lose.
func (p *Routine) CountUnrouted() (n int) {
	for _, v := range p.vantages {
		unrouted := v.Routes.Unrouted()
		n += int(unrouted.GetCardinality() - unrouted.AndCardinality(&v.barren))
	}
	return n
}
