package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/watched"
)

// UnheardAfter is how long a vantage point may be silent before its routes are no longer current.
// It leaves a second of the promised ten for the answer to travel.
const UnheardAfter = watched.UnheardAfter

// Staleness says why a route may not be the one that packets take.
type Staleness uint8

const (
	// Fresh routes are current.
	Fresh Staleness = iota
	// NoRoute paths have not been measured.
	NoRoute
	// Unheard routes belong to a vantage point that has been silent for UnheardAfter.
	Unheard
	// Doubted routes have a Doubt.
	Doubted
	// Suspected routes have hops that an event or its end put in question, or are still awaited by an open event.
	Suspected
)

func (s Staleness) String() string {
	return [...]string{"fresh", "no_route", "unheard", "doubted", "suspected"}[s]
}

// Staleness returns the first reason why a path's route is not current at now, or Fresh.
func (v *VantagePoint) Staleness(d routeset.Dest, now route.Time) Staleness {
	measured, _ := v.Routes.Times(d)
	_, doubted := v.Doubt(d)
	switch {
	case measured == 0:
		return NoRoute
	case v.Heard <= now.Add(-UnheardAfter):
		return Unheard
	case doubted:
		return Doubted
	case v.suspected(d) || v.awaited(d) || v.precarious(d, measured, now):
		return Suspected
	}
	return Fresh
}

// awaited reports whether an open event says that a path has moved or may have, and has yet to show where to.
func (v *VantagePoint) awaited(d routeset.Dest) bool {
	for l := range v.ledgersOf(d) {
		acc := l.account(v)
		state := acc.State(d)
		if (state == ledger.InferredChanged || acc.doubts(d)) && !v.tracedClear(l, d) || acc.everReported(d) && v.unsound(d) {
			return true
		}
	}
	return false
}

// tracedClear reports whether a path has been traced during a round, on a route that another event has put it on or given
// it back, and that crosses none of the round's sites. The round can never prove that move its own, and has no more to show.
func (v *VantagePoint) tracedClear(l *EventLedger, d routeset.Dest) bool {
	if measured, _ := v.Routes.Times(d); measured <= l.began || l.sites.empty() || !v.courses.has(d) {
		return false
	}
	c := v.course(d)
	last := c[c.lastChange(len(c)-1)]
	return (last.fate == Undo || last.fate == InEvent) && !l.sites.crossedBy(c[len(c)-1].route)
}

// precarious reports whether a path may leave its stored route at any moment, with no event to show for it: it avoids
// the site of an incident that is said to be over, or it has lately broken and was not traced just now.
func (v *VantagePoint) precarious(d routeset.Dest, measured, now route.Time) bool {
	if !v.courses.has(d) {
		return false
	}
	r, _ := v.Routes.Route(d, nil)
	// No trace is sure of a dark end, since the last router may only be out of replies.
	broken := r.Stop == route.Dark || r.Stop.Broken() && now.Sub(measured) >= UnheardAfter && !v.lastingBreak(d, r)
	if !broken && (v.undone.empty() || len(v.reporting(d)) > 0) {
		return false
	}
	c := v.course(d)
	for i := c.inForce(now.Add(-coursesKept)) + 1; i < len(c); i++ {
		if c[i].how.differs() && (broken || v.undone.avoidedBy(c, c[i-1].route, r)) {
			return true
		}
	}
	return false
}

// avoidedBy reports whether a route keeps off a site that an earlier one of its course had. Detours pass a hole's hop too,
// so the way back from one looks like leaving there.
func (s sites) avoidedBy(c course, earlier, r route.Route) bool {
	if !s.leftBy(earlier, r) || c.undoneDetour(earlier) && (!c.undoneDetour(r) || alike(c[0].route, r)) {
		return false
	}
	// A hop that has only ceased to answer has not been left.
	if filled := route.Fill(earlier, route.Trace{Route: r}, route.Diff(earlier, r)); !r.Stop.Broken() && !s.leftBy(earlier, filled.Route) {
		return false
	}
	for i := 1; i < len(c); i++ {
		if c[i].event != 0 && c[i].fate != Undo && len(route.Diff(c[i].route, earlier)) == 0 && len(route.Diff(c[i-1].route, r)) == 0 {
			return sites{left: s.left}.leftBy(earlier, r)
		}
	}
	return true
}

// undoneDetour reports whether the path only had a route for a round that has been undone. Nothing draws it back to the sites there.
func (c course) undoneDetour(r route.Route) bool {
	return slices.ContainsFunc(c, func(g leg) bool { return (g.undone || g.overlaid) && alike(g.route, r) })
}

// unsound reports whether a route has a shape that an event can give a trace, although no packet takes it. Only silence says
// where a route goes dark, and the routers there run out of replies. A loop or a refusal may be
// what a trace met while routers converged.
func (v *VantagePoint) unsound(d routeset.Dest) bool {
	r, _ := v.Routes.Route(d, make([]route.Addr, 0, route.MaxHops+1))
	if v.lastingBreak(d, r) {
		return false
	}
	for i := 2; i < len(r.Hops); i++ {
		if hop := r.Hops[i]; hop.Answers() && hop != r.Hops[i-1] && slices.Contains(r.Hops[:i], hop) {
			return true
		}
	}
	return r.Stop.Broken()
}

// Reporting returns the open events that report a path as changed, by ID.
func (v *VantagePoint) Reporting(d routeset.Dest) []event.ID {
	var ids []event.ID
	for _, l := range v.reporting(d) {
		ids = append(ids, l.ID)
	}
	return ids
}

func (v *VantagePoint) reporting(d routeset.Dest) []*EventLedger {
	return v.openRounds(nil, d, func(acc *account) bool { return acc.Reports(d) })
}

// questioned reports whether a reply on a path may have a doubt to lift.
func (v *VantagePoint) questioned(d routeset.Dest) bool {
	return v.notes.doubts.marks.Has(d) || v.suspicions.has(d)
}

func (v *VantagePoint) suspected(d routeset.Dest) bool {
	return v.suspicions.has(d) || v.notes.outdated.Contains(uint32(d)) || len(v.dueSuspicions(d)) > 0
}

// dueSuspicions returns those that closed rounds will leave on a path once its page is written.
func (v *VantagePoint) dueSuspicions(d routeset.Dest) (all []suspicion) {
	if !v.awaitsFreezing(d) || !v.courses.has(d) {
		return nil
	}
	for _, c := range v.closing {
		if c.bit&v.closingSieve.of(d) != 0 && c.unfrozen.Contains(uint32(d)) {
			course := v.course(d)
			if s := c.ledger.detourDoubt(course, c.ledger.oldLeg(course, c.proof(d))); s.ttls != 0 {
				all = append(all, s)
			}
		}
	}
	return all
}

// Doubted returns the paths whose route is in question, for any reason. Just after a large event has closed,
// it may hold a few more. The caller owns the result.
func (v *VantagePoint) Doubted() *roaring.Bitmap {
	paths := v.doubtedSingly()
	for _, b := range v.suspicions.batches {
		paths.Or(b.paths)
	}
	return paths
}

func (v *VantagePoint) doubtedSingly() *roaring.Bitmap {
	paths := roaring.Or(v.Contradicted(), &v.suspicions.single.paths)
	for _, c := range v.closing {
		if c.ledger.ClosedAs != event.Settled || c.ledger.unsettled() {
			paths.Or(roaring.And(c.unfrozen, &v.courses.paths))
		}
	}
	return paths
}

// Question says what must be measured before a path's route is current again.
type Question struct {
	// TTLs are those of the stored route that must each be answered again, by a check or a trace that does not carry them.
	// Only a trace can answer for one past the end of a route that has gone dark.
	TTLs probe.TTLSet
	// Since is the time after which a probe counts.
	Since route.Time
	// Contradicted says that a reply has already differed at one of them, so that a check will likely differ again.
	Contradicted bool
	// Untraced says that no check counts until the path has been traced.
	Untraced bool
	// Fleeting are those of them that have come and gone. A trace that carries one over settles nothing.
	Fleeting probe.TTLSet
}

// Question returns what is in question on a path. It has no TTLs if nothing is.
func (v *VantagePoint) Question(d routeset.Dest) (q Question) {
	for _, x := range v.notes.doubts.of(d, make([]doubt, 0, 4)) {
		q.TTLs, q.Since, q.Contradicted = q.TTLs|ttlSet(int(x.ttl)), x.at, true
	}
	if !v.suspected(d) {
		return q
	}
	r, _ := v.Routes.Route(d, make([]route.Addr, 0, route.MaxHops+1))
	measured, _ := v.Routes.Times(d)
	for _, s := range append(v.suspicions.of(d, r), v.dueSuspicions(d)...) {
		q.TTLs, q.Since, q.Untraced = q.TTLs|s.ttls, max(q.Since, s.since), q.Untraced || s.wantsTrace(measured)
		if s.fleeting {
			q.Fleeting |= s.ttls
		}
		if s.lapsed(measured, v.Heard) {
			q.TTLs, q.Untraced = q.TTLs|s.on(r).ttls, true
		}
	}
	return q
}
