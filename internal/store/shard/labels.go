package shard

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// waiting lists the states of paths that an event may have moved, and that are still to be probed.
var waiting = []ledger.State{ledger.Pending, ledger.Budget, ledger.NoAnswer, ledger.Offline}

// label gives paths a state, as far as the facts allow. What a probe has shown is never taken back,
// and a state that claims a probe is stored as the inferred one if there was none.
func (a *applier) label(l *EventLedger, vp *VantagePoint, paths *roaring.Bitmap, to ledger.State) {
	acc := l.Account(vp)
	if paths = roaring.AndNot(paths, acc.Paths(ledger.Changed)); !to.Reported() {
		paths.AndNot(acc.Paths(ledger.Unchanged))
	}
	if paths.AndNot(acc.Paths(to)); paths.IsEmpty() {
		return
	}
	if inferred := acc.Paths(ledger.InferredChanged); !to.Reported() && paths.Intersects(inferred) {
		l.account(vp).keepInMind(roaring.And(paths, inferred))
	}
	switch {
	case to == ledger.Changed && !l.format1:
		unproven := a.attach(l, vp, paths)
		a.label(l, vp, unproven, ledger.InferredChanged)
		l.account(vp).claim(unproven)
		return
	case to == ledger.Unchanged && !l.format1:
		unprobed := roaring.New()
		for d := range routeset.Dests(paths) {
			if _, checked := vp.Routes.Times(d); checked < l.earliest() || a.overlaps(l, vp, d) {
				unprobed.Add(uint32(d))
			}
		}
		a.move(l, vp, unprobed, ledger.InferredUnchanged)
		paths.AndNot(unprobed)
	case to == ledger.InferredChanged:
		a.report(l, vp, paths.Clone())
	case to == ledger.None:
		if paths.And(acc.In()); paths.Intersects(&vp.courses.paths) {
			l.account(vp).keepInMind(roaring.And(paths, &vp.courses.paths))
		}
	case slices.Contains(waiting, to): // paths may have been removed since the decision
		a.move(l, vp, roaring.AndNot(paths, vp.Routes.Tracked()), ledger.Excluded)
		paths.And(vp.Routes.Tracked())
	}
	a.move(l, vp, paths, to)
}

func (acc *account) claim(paths *roaring.Bitmap) {
	if acc.vp.claimed.AddAll(paths); acc.claimed != nil {
		acc.claimed.Or(paths)
	} else if !paths.IsEmpty() {
		acc.claimed = paths
	}
}

// markClaims forgets the claims of the rounds that have closed.
func (v *VantagePoint) markClaims() {
	v.claimed.Clear()
	for _, l := range v.ledgers {
		if acc := l.account(v); acc.claimed != nil {
			v.claimed.AddAll(acc.claimed)
		}
	}
}

// retryClaims attaches a path to the rounds that called it Changed too soon, if a new result has brought the proof.
func (a *applier) retryClaims(vp *VantagePoint, d routeset.Dest) {
	if !vp.claimed.Has(d) {
		return
	}
	unproven := func(acc *account) bool {
		return acc.claimed != nil && acc.claimed.Contains(uint32(d)) && acc.State(d) == ledger.InferredChanged
	}
	for _, l := range vp.openRounds(make([]*EventLedger, 0, 4), d, unproven) {
		a.attach(l, vp, roaring.BitmapOf(uint32(d)))
	}
}

// attach makes the paths Changed that have a proof, and returns the others.
func (a *applier) attach(l *EventLedger, vp *VantagePoint, paths *roaring.Bitmap) (unproven *roaring.Bitmap) {
	a.freezeAny(vp, paths)
	l.enrol(vp)
	m, proven, fresh := l.mover(vp), roaring.New(), roaring.New()
	for d := range vp.warmed(paths) {
		c := vp.passingCourse(d)
		if l.reclaim(c) {
			vp.setCourse(d, c)
		}
		p, ok := a.ownProof(l, vp, d, c)
		if !ok {
			continue
		}
		old := c.inForce(p.before)
		next := l.newLeg(c, old, p)
		p.via = m.via(d, c, old, next)
		if p.via != nil && (p.seen.TTL != 0 && p.via.Expect(p.seen.TTL) == p.seen.Hop || p.seen.TTL == 0 && alike(*p.via, c[next].route)) {
			continue // the probe shows only the earlier event's move
		}
		if p.via = l.withinReach(p.via, c[old]); p.via == nil {
			p.via, p.doubted = a.judgeOld(m, d, c, old)
		}
		m.setProof(d, p)
		if proven.Add(uint32(d)); m.State(d) != ledger.InferredChanged || p.seen.TTL != 0 && !vp.suspicions.has(d) {
			fresh.Add(uint32(d))
		}
		if i := c.find(p.seen.At); i > 0 && c[i].event == 0 {
			c[i].event = l.ID
			vp.setCourse(d, c)
		}
	}
	a.report(l, vp, fresh)
	a.move(l, vp, proven, ledger.Changed)
	return roaring.AndNot(paths, proven)
}

// report doubts every hop of paths that a round says have moved, since a path that has left one may have left any.
// A trace from before does not answer for them: the round may be about a further move. It keeps the bitmap.
func (a *applier) report(l *EventLedger, vp *VantagePoint, paths *roaring.Bitmap) {
	if !paths.IsEmpty() {
		l.enrol(vp).reportedAt = a.now
		vp.suspectAll(batchSuspicion{suspicion: suspicion{since: a.now, report: l.roundID()}, paths: paths})
	}
}

// reportAgain renews the doubts of a round's reports as clients first hear of them. An event may form for many seconds,
// and what was traced meanwhile is then older than the report that they see.
func (a *applier) reportAgain(l *EventLedger) {
	for vp, acc := range l.Accounts() {
		a.report(l, vp, acc.In(ledger.Changed, ledger.InferredChanged))
	}
	l.revised = a.version
}

// listLate gives a path a state in the open rounds whose sites it turns out to have crossed when they began.
// Their leads may count as followed already, and the planner would list it only a moment later.
func (a *applier) listLate(vp *VantagePoint, d routeset.Dest, r route.Route, traced route.Time) {
	state := ledger.Superseded
	if !a.Follows(roster.SecondVersion) {
		state = ledger.InferredUnchanged
	}
	for _, l := range a.ledgers {
		atSite := func(hop route.Addr) bool { return hasAddr(l.sites.left, hop) || hasAddr(l.sites.holes, hop) }
		if !l.Closed && l.began > traced && l.Account(vp).State(d) == ledger.None && slices.ContainsFunc(r.Hops, atSite) {
			a.move(l, vp, roaring.BitmapOf(uint32(d)), state)
		}
	}
}

// listOverlooked is listLate for the routes that were stored before the round had a lead's site, but after the planner had listed its paths.
func (a *applier) listOverlooked(l *EventLedger, lead event.Lead) {
	for _, vp := range a.vps {
		if lead.Only != "" && lead.Only != vp.Name {
			continue
		}
		paths := routeset.Bitmap(vp.Routes.ThroughOverlay(lead.Hop))
		if vp.Discovered >= l.began { // an import goes into the tree at once
			paths = vp.Routes.Through(lead.Hop)
		}
		if paths.IsEmpty() {
			continue
		}
		late := roaring.New()
		for d := range routeset.Dests(roaring.AndNot(paths, l.Account(vp).In())) {
			if measured, _ := vp.Routes.Times(d); measured < l.began {
				late.Add(uint32(d))
			}
		}
		a.move(l, vp, late, ledger.Superseded)
	}
}

// convergedAfter is how long after a round's first sign its routers are taken to have switched.
const convergedAfter = 40 * time.Second

// verifyStay takes in a trace that measured every hop of the stored route again. A path that was believed to have stayed
// is then known to have, if routers had converged and it has not changed lately.
// Format 1 kept no courses to tell that. A route that ends in a gap never gets here: it may have changed among the hops that did not answer.
// A silence that has been filled may have been a change too. And unless its trace before is older than the round,
// the path may have been discovered where that had put it.
func (a *applier) verifyStay(vp *VantagePoint, d routeset.Dest, before, at route.Time) {
	if vp.courses.has(d) || vp.questioned(d) {
		return
	}
	for l := range vp.ledgersOf(d) {
		acc := l.account(vp)
		believed := acc.State(d) == ledger.InferredUnchanged || acc.unsuspected.Contains(uint32(d))
		if !l.format1 && believed && min(before, vp.Discovered) < l.began && at.Sub(l.began) >= convergedAfter && !acc.everReported(d) && !a.overlaps(l, vp, d) {
			a.move(l, vp, roaring.BitmapOf(uint32(d)), ledger.Unchanged)
		}
	}
}

// overlaps reports whether another round may have had a path off its stored route since l began. Finding it there
// again then says nothing of what l did to it.
func (s *State) overlaps(l *EventLedger, vp *VantagePoint, d routeset.Dest) bool {
	holds := func(o *EventLedger) bool { return o != l && o.account(vp).held(d) }
	return s.lastUndone >= l.began || slices.ContainsFunc(s.closedSince(l.earliest()), holds) || slices.ContainsFunc(slices.Collect(vp.ledgersOf(d)), holds)
}

// weight ranks what two events say of one path, when one of them takes it over.
func weight(s ledger.State) int {
	return slices.Index([]ledger.State{ledger.Unchanged, ledger.InferredChanged, ledger.Changed}, s)
}

// handOver passes paths from one open round to another, with their states, proofs and suspicions.
func (a *applier) handOver(from, to *EventLedger, vp *VantagePoint, paths *roaring.Bitmap) {
	source := from.account(vp)
	if source == nil {
		return
	}
	paths = roaring.And(paths, source.all())
	a.freezeAny(vp, paths)
	target := to.enrol(vp)
	to.format1, target.reportedAt = to.format1 || from.format1, max(target.reportedAt, source.reportedAt)
	for state := ledger.Pending; state < ledger.States; state++ {
		passed := roaring.And(paths, source.Paths(state))
		for held := ledger.Pending; held < ledger.States && !passed.IsEmpty(); held++ {
			if weight(held) >= weight(state) {
				passed.AndNot(target.Paths(held))
			}
		}
		if state == ledger.Changed {
			for d := range routeset.Dests(passed) {
				target.proofs.put(d, source.proofs.get(d))
			}
		}
		if a.move(to, vp, passed, state); state.Reported() { // to clients this is a new report, which may be of a further move
			a.report(to, vp, passed)
		}
		target.unsuspected.Or(roaring.And(passed, &source.unsuspected))
	}
	for d := range routeset.Dests(roaring.And(paths, source.Paths(ledger.Changed))) {
		source.proofs.put(d, nil)
	}
	a.move(from, vp, paths, ledger.None)
	if source.unlisted != nil {
		target.keepInMind(roaring.And(paths, source.unlisted))
		source.unlisted.AndNot(paths)
	}
	if source.claimed != nil {
		target.claim(roaring.And(paths, source.claimed))
	}
	vp.enter(to, paths)
	vp.passSuspicions(paths, from.roundID(), to.roundID())
	vp.passLegs(paths, from.ID, to.ID)
	from.revised, to.revised = a.version, a.version
}

func (v *VantagePoint) passLegs(paths *roaring.Bitmap, from, to event.ID) {
	for d := range routeset.Dests(roaring.And(paths, &v.courses.paths)) {
		c, passed := v.course(d), false
		for i := range c {
			if c[i].event == from && c[i].closed == 0 {
				c[i].event, passed = to, true
			}
		}
		if passed {
			v.setCourse(d, c)
		}
	}
}

// voidProofs makes mere claims of a round's moves that were proven before a time.
func (a *applier) voidProofs(l *EventLedger, before route.Time) {
	for _, acc := range l.accounts {
		early := roaring.New()
		for d := range routeset.Dests(acc.Paths(ledger.Changed)) {
			if acc.proof(d).seen.At < before && !l.format1 {
				early.Add(uint32(d))
				acc.proofs.put(d, nil)
			}
		}
		a.move(l, acc.vp, early, ledger.InferredChanged)
		acc.claim(early)
	}
}

// merge hands over all that an open round holds. Paths are pending only as their round closes, and this is the one way
// by which they could outlast it. So no open round has any, whatever its planner does.
func (a *applier) merge(from, to *EventLedger) {
	for _, acc := range from.accounts {
		if a.Follows(roster.ThirdVersion) {
			a.move(from, acc.vp, acc.In(ledger.Pending), ledger.Budget)
		}
		paths := acc.all().Clone()
		passed := roaring.AndNot(paths, to.Account(acc.vp).Paths(ledger.Changed))
		a.handOver(from, to, acc.vp, paths)
		a.repredict(to, acc.vp, passed)
	}
	detours := from.Detours.All()
	for _, d := range detours {
		to.Detours.Add(d)
	}
	a.noteStir(to, a.openStir(from) != nil, detours)
	to.sites.add(from.sites.left, from.sites.holes)
	to.revised = a.version
}

// repredict works out again the old routes of paths that a merge has brought. One may have been the detour of the event's other half.
func (a *applier) repredict(l *EventLedger, vp *VantagePoint, paths *roaring.Bitmap) {
	m := l.mover(vp)
	for d := range routeset.Dests(roaring.And(paths, l.Account(vp).Paths(ledger.Changed))) {
		if p := m.proof(d); p.via != nil {
			c := vp.course(d)
			old := c.inForce(p.before)
			p.via = l.withinReach(m.via(d, c, old, l.newLeg(c, old, p)), c[old])
			m.setProof(d, p)
		}
	}
}
