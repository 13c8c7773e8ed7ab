package shard

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A round's states are final once it closes. Its routes are written to rows a page at a time, over as many entries as
// that takes. Until then they are worked out from memory, and whatever would change one first has its move fixed.
// So a reader gets the same answer before and after.

const (
	// pageSpan is how many destinations' numbers share a page. Stored data depends on it.
	pageSpan = 256
	// usualFrozenAtOnce is how many paths one entry freezes unasked, which takes a millisecond. Every shard closes a large
	// round at the same moment, so at 50 entries a second this comes to most of a core.
	usualFrozenAtOnce = 96
	// Rounds of up to so many times that, together, are frozen by the entry that closes them.
	closingShares = 10
)

// freezing is what an account needs until its pages are written.
type freezing struct {
	// fixed holds the moves that wait for the rest of their page. Freezing a whole page for one result would
	// make an entry's work hundreds of times its size.
	fixed listedShelf
	// pinned finds the ledger's pinned rounds.
	pinned holdings
}

// closingAccount is an account of a closed round that has pages left to write.
type closingAccount struct {
	*account
	ledger *EventLedger
}

func (a *applier) closeLedger(l *EventLedger, status event.Status) {
	if l.unseen {
		a.closeUnseen(l, status)
		return
	}
	if l.unsettles(status, a.now) {
		a.listDetoured(l)
		a.doubtTraced(l)
	}
	size := 0
	for _, acc := range l.accounts {
		acc.unfrozen = acc.all()
		size += int(acc.unfrozen.GetCardinality())
		a.endSuspicions(l, acc, status)
	}
	l.pin()
	if st := a.openStir(l); st != nil {
		st.Closed = a.now
	}
	a.finish(l, status)
	a.origin.noteClosed(l)
	if a.ended.add(l.roundID()); status == event.Merged {
		a.unlist(l)
	}
	if l.format1 {
		a.closeUnproven(l)
		return
	}
	a.writeRound(l)
	for _, acc := range l.accounts {
		if acc.unfrozen.IsEmpty() {
			acc.unfrozen = nil
		}
	}
	l.awaitFreezing()
	if a.frozen+size <= closingShares*a.frozenAtOnce {
		a.freeze(l)
	}
}

// pin copies as much of the earlier rounds as predicting this one's old routes takes.
func (l *EventLedger) pin() {
	copies := map[*EventLedger]*EventLedger{}
	for _, acc := range l.accounts {
		paths := acc.In() // only a path with a state has an old route to keep
		for _, o := range acc.vp.holdings.ofAny(paths) {
			theirs := o.Account(acc.vp)
			if !l.follows(o) || copies[o].Account(acc.vp) != nil {
				continue
			}
			unclear := roaring.New()
			if l.shard.Follows(roster.SecondVersion) {
				unclear = roaring.And(acc.Paths(ledger.InferredChanged), theirs.In(notCleared...))
			}
			if unclear.IsEmpty() && !theirs.ReportsAny(paths) {
				continue
			}
			if copies[o] == nil {
				copies[o] = &EventLedger{ID: o.ID, Round: o.Round, began: o.began, Detours: o.Detours.Clone()}
			}
			copied := copies[o].enrol(acc.vp)
			copied.Move(roaring.And(paths, theirs.In(ledger.Changed, ledger.InferredChanged)), ledger.InferredChanged, 0, 0)
			for i := 0; i < len(notCleared) && !unclear.IsEmpty(); i++ {
				copied.Move(roaring.And(unclear, theirs.Paths(notCleared[i])), notCleared[i], 0, 0)
			}
		}
	}
	l.pinned = slices.SortedFunc(maps.Values(copies), byBeginning)
}

// finish gives a round's leftover paths their last state, and marks it as closed.
func (a *applier) finish(l *EventLedger, status event.Status) {
	leftover := ledger.Superseded
	if status == event.Undone {
		leftover = ledger.Undone
	}
	for vp, acc := range l.Accounts() {
		a.move(l, vp, acc.In(ledger.Pending, ledger.Budget, ledger.Offline), leftover)
		vp.leave(l)
	}
	l.Closed, l.ClosedAs, l.ClosedAt, l.Version, l.revised = true, status, a.now, a.version, a.version
	a.sealHistory(l)
	i, _ := slices.BinarySearchFunc(a.closed, l, byClosing) // an order that a restart can restore
	if a.closed = slices.Insert(a.closed, i, l); l.undoneIncident() {
		a.gatherUndone()
	}
}

// endSuspicions lifts or raises the suspicions that depend on no path's route. The rest waits for its page.
func (a *applier) endSuspicions(l *EventLedger, acc *account, status event.Status) {
	if status == event.Undone {
		acc.vp.suspicions.dropBatches(func(b *batchSuspicion) bool { return b.report == l.roundID() })
		a.doubtReturn(l, acc)
		a.awaitHomecoming(l, acc)
		return
	}
	unsure := acc.inDoubt()
	unsure.Or(acc.Paths(ledger.InferredChanged))
	if status == event.Settled {
		unsure.AndNot(a.doubtUntraced(l, acc))
	}
	acc.vp.suspectAll(batchSuspicion{suspicion: suspicion{since: a.now, report: l.roundID()}, paths: unsure})
}

func (l *EventLedger) awaitFreezing() {
	for _, acc := range l.accounts {
		if acc.unfrozen == nil {
			continue
		}
		var taken uint32
		for _, c := range acc.vp.closing {
			taken |= c.bit
		}
		acc.bit = acc.vp.closingSieve.add(acc.unfrozen, taken)
		acc.vp.unfrozen.AddAll(acc.unfrozen)
		acc.freezing = cmp.Or(acc.freezing, &freezing{})
		for _, o := range l.pinned {
			if theirs := o.account(acc.vp); theirs != nil {
				acc.freezing.pinned.add(o, 0, theirs.In())
			}
		}
		i, _ := slices.BinarySearchFunc(acc.vp.closing, l, func(c closingAccount, l *EventLedger) int { return byClosing(c.ledger, l) })
		acc.vp.closing = slices.Insert(acc.vp.closing, i, closingAccount{acc, l})
	}
}

func (l *EventLedger) frozen() bool {
	return !slices.ContainsFunc(l.accounts, func(acc *account) bool { return acc.unfrozen != nil })
}

func (v *VantagePoint) awaitsFreezing(d routeset.Dest) bool { return v.unfrozen.Has(d) }

// freezeSome goes on with the rounds that have closed, unless the entry has had to freeze its share already.
func (a *applier) freezeSome() {
	for _, vp := range a.vps {
		for len(vp.closing) > 0 {
			if a.frozen >= a.frozenAtOnce {
				return
			}
			a.writePage(vp.closing[0])
		}
	}
}

// freeze writes all of a round's pages.
func (a *applier) freeze(l *EventLedger) {
	for _, acc := range l.accounts {
		for acc.unfrozen != nil {
			a.writePage(closingAccount{acc, l})
		}
	}
}

// writePage writes the first of an account's pages that are left.
func (a *applier) writePage(c closingAccount) {
	fixed, first := &c.freezing.fixed, uint32(math.MaxUint32)
	for _, paths := range [...]*roaring.Bitmap{c.unfrozen, &fixed.paths} {
		if !paths.IsEmpty() {
			first = min(first, paths.Minimum())
		}
	}
	page := routeset.Dest(first / pageSpan)
	dests := onPage(c.unfrozen, page)
	c.vp.warmPaths(dests)
	a.frozen++
	w := &a.room.page
	*w = (*w)[:0]
	add := func(d routeset.Dest, record []byte) {
		w.Uint(uint64(d % pageSpan))
		w.Bytes(record)
	}
	// The moves that were fixed earlier go in their places among the rest.
	dests = append(dests, onPage(&fixed.paths, page)...)
	slices.Sort(dests)
	for _, d := range dests {
		if record := fixed.get(d); record != nil {
			add(d, record)
			fixed.put(d, nil)
		} else {
			a.fixMoves(c.vp, d, c.account, add)
		}
	}
	if len(*w) > 0 {
		a.write.Set(c.ledger.pageKey(c.vp, page), *w)
	}
	if c.ledger.revised = a.version; !c.unfrozen.IsEmpty() || !fixed.paths.IsEmpty() {
		return
	}
	c.vp.closing = slices.DeleteFunc(c.vp.closing, func(o closingAccount) bool { return o == c })
	if c.unfrozen, c.freezing, c.proofs = nil, nil, (shelf{}); c.ledger.frozen() {
		c.ledger.pinned = nil
	}
}

func onPage(paths *roaring.Bitmap, page routeset.Dest) (dests []routeset.Dest) {
	rest := paths.Iterator()
	for rest.AdvanceIfNeeded(uint32(page) * pageSpan); rest.HasNext() && rest.PeekNext()/pageSpan == uint32(page); {
		dests = append(dests, routeset.Dest(rest.Next()))
	}
	return dests
}

// freezeAny is freezePath for many paths.
func (a *applier) freezeAny(vp *VantagePoint, paths *roaring.Bitmap) {
	for _, c := range vp.closing {
		for d := range routeset.Dests(roaring.And(paths, c.unfrozen)) {
			a.freezePath(vp, d)
		}
	}
}

// freezePath fixes a path's moves in the rounds that have closed. It must come before any change to its route, course or doubts.
func (a *applier) freezePath(vp *VantagePoint, d routeset.Dest) {
	if vp.awaitsFreezing(d) {
		a.fixMoves(vp, d, nil, nil)
	}
}

// fixMoves gives the move in the account whose page is being written, if any, to add. The others wait for their pages.
func (a *applier) fixMoves(vp *VantagePoint, d routeset.Dest, written *account, add func(routeset.Dest, []byte)) {
	// Ending one round's move changes the course that another's is read from, so all are read first.
	ends, course := make([]ending, 0, 4), vp.passingCourse(d)
	near := vp.closingSieve.of(d)
	for _, c := range vp.closing {
		if c.bit&near == 0 || !c.unfrozen.CheckedRemove(uint32(d)) {
			continue
		}
		mv, old, next := a.moveAlong(mover(c), d, course)
		if len(course) > 1 || vp.suspicions.single.has(d) {
			ends = append(ends, ending{c.ledger, d, old, next, mv.state.Reported()})
		}
		if mv.state != ledger.None && c.ledger.ClosedAs != event.Merged {
			record := vp.draft()
			if vp.writeMove(record, d, mv); c.account == written {
				add(d, *record)
			} else {
				c.freezing.fixed.put(d, *record)
			}
		}
		c.ledger.revised = a.version
		a.frozen++
	}
	vp.unfrozen.Set(d, false)
	for i, e := range ends {
		if i > 0 {
			course = vp.passingCourse(d)
		}
		vp.end(e, course)
	}
}

// ending is what a round's closing means for one path.
type ending struct {
	ledger *EventLedger
	dest   routeset.Dest
	// The legs after old, up to next, were the round's move.
	old, next int
	reported  bool
}

// detourDoubt returns the suspicion that a closed round leaves on a path that it found on c[old].
// One that was merged with nowhere to go may be undone unseen, so it counts as undone.
func (l *EventLedger) detourDoubt(c course, old int) suspicion {
	if l.ClosedAs == event.Settled && !l.unsettled() {
		return suspicion{}
	}
	r := c[len(c)-1].route
	doubt := suspicion{ttls: strayed(c[old].route, r), since: l.ClosedAt.Add(traceSpan)}
	// The route from before the event may have been dropped, as in a long flap. Then any may be the one that the path returns to.
	if len(c) >= longestCourse || l.ClosedAt.Sub(l.onset()) > coursesKept {
		for _, g := range c {
			doubt.ttls |= strayed(g.route, r)
		}
	}
	// Triage may have been wrong about the changes before the move.
	for _, before := range [...]int{c.inForce(l.began - 1), c.inForce(l.onset() - 1), l.firstChange(c, 0) - 1} {
		if before >= 0 && before < old {
			doubt.ttls |= strayed(c[before].route, r)
		}
	}
	return doubt
}

func (v *VantagePoint) end(e ending, c course) {
	l, d := e.ledger, e.dest
	r, doubt := c[len(c)-1].route, l.detourDoubt(c, e.old)
	// The hops that the trace of a proven detour only carried are no surer for the undo.
	if l.ClosedAs == event.Undone && (doubt.ttls == 0 || l.Account(v).State(d) != ledger.Changed) {
		v.liftReportOn(d, r, l.roundID())
	}
	v.suspect(d, r, doubt)
	if e.next > e.old && c[e.next].event != l.ID && l.Spares(c[e.old].route, c[e.next].route) {
		return
	}
	rejoined := l.ClosedAs == event.Undone && e.reported && v.markRejoined(e, c)
	if !rejoined && (e.next == e.old || l.ClosedAs == event.Merged || !e.reported && c[e.old+1].event != l.ID) {
		return
	}
	for i := e.old + 1; i <= e.next; i++ {
		// A path that another round has left on its detour is no less so for this one's end, unless this one has lasted.
		if c[i].undone && l.ClosedAs == event.Settled && l.ClosedAt.Sub(l.began) < event.SettleAfter {
			continue
		}
		left := e.next == len(c)-1 || c[i].undone && c[i].event != l.ID
		c[i].event, c[i].closed, c[i].undone = l.ID, l.ClosedAt, l.ClosedAs == event.Undone && left
		c[i].overlaid = l.ClosedAs == event.Undone && !c[i].undone
	}
	v.setCourse(d, c)
}

// doubtedMove is added to the stored state of a move whose old route is in doubt, from the second cluster version.
const doubtedMove = 64

func (v *VantagePoint) writeMove(w *blob.Writer, d routeset.Dest, m move) {
	w.Uint(uint64(m.state) + bitIf(m.doubted, doubtedMove))
	writeProbe(w, m.seen)
	for _, t := range [...]route.Trace{m.old, m.next} {
		if w.Bool(known(t)); known(t) {
			w.Int(int64(t.At))
			v.writeRoute(w, d, t.Route)
		}
	}
}

func (v *VantagePoint) readMove(record []byte, d routeset.Dest) (move, error) {
	in := blob.NewReader(record)
	state := in.Below(doubtedMove + int(ledger.States))
	m := move{state: ledger.State(state % doubtedMove), doubted: state >= doubtedMove, seen: readProbe(&in)}
	if m.state >= ledger.States {
		return move{}, fmt.Errorf("a stored move has the unknown state %d", state)
	}
	for _, t := range [...]*route.Trace{&m.old, &m.next} {
		if in.Bool() {
			t.At, t.Route = route.Time(in.Int()), v.readRoute(&in, d)
		}
	}
	return m, in.End()
}

// known reports whether a move has a route. One that is dark from its first hop on has no hops.
func known(t route.Trace) bool { return t.At != 0 || len(t.Route.Hops) > 0 }
