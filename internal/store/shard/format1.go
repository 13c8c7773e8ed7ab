package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Each replica stopped with its checkpoint at another place in the log. They stay equal only if the entries of format 1 have
// the effect that they had then, wherever they are applied. So this file keeps that format's rules for doubts and ledgers,
// faults included. The first later entry converts what they left, at the same place in every replica's log.

// upgrade leaves format 1 behind.
func (s *State) upgrade(rows kv.Writer) {
	(&applier{State: s, write: rows}).fileUpgrade()
	s.format1, s.lastDay1, s.lastUndone, s.sweep = false, dayOf(s.now), 0, sweepCursor{}
	s.lastTime1 = s.now
	s.closed = slices.DeleteFunc(s.closed, func(l *EventLedger) bool {
		gone := s.Event(l.ID) != l
		if gone {
			s.saved.dropped[l.roundID()] = true
		}
		return gone
	})
	for _, l := range s.ledgers {
		// When a round began was not stored, but none lasts longer than this.
		l.began, l.day, l.revised = s.now.Add(-event.SettleAfter), 0, s.version+1
		if l.Closed {
			s.ended.add(l.roundID())
		}
	}
	for _, vp := range s.vps {
		s.notePast1(vp)
		for _, l := range vp.ledgers {
			acc := l.Account(vp)
			vp.suspectAll(batchSuspicion{suspicion: suspicion{since: s.now, report: l.roundID()}, paths: acc.In(ledger.InferredChanged)})
			vp.notes.detoured.AndNot(acc.In())
		}
		// No ledger holds the rest of the detoured paths, so no undo would find them.
		vp.suspectAll(batchSuspicion{suspicion: suspicion{since: s.now}, paths: roaring.Or(vp.notes.outdated, vp.notes.detoured)})
		vp.notes.outdated, vp.notes.detoured, vp.notes.unsaved = roaring.New(), roaring.New(), true
	}
}

// closeUnproven files a round that format 1 opened. Which of its paths are stored on its detours is not known,
// so an undo doubts every hop of each that was traced while it can have been open.
func (a *applier) closeUnproven(l *EventLedger) {
	if a.writeRound(l); l.ClosedAs != event.Merged && l.Counts.Reported() > 0 {
		a.fileClosing(l)
	}
	l.pinned = nil
	for _, acc := range l.accounts {
		paths := acc.unfrozen
		if acc.unfrozen = nil; l.ClosedAs == event.Settled {
			continue
		}
		if l.ClosedAs == event.Undone {
			for d := range routeset.Dests(roaring.And(paths, &acc.vp.suspicions.single.paths)) {
				acc.vp.liftReport(d, l.roundID())
			}
		}
		acc.vp.suspectAll(batchSuspicion{suspicion: suspicion{since: a.now}, paths: acc.vp.tracedSince(paths, l.earliest())})
	}
}

func (v *VantagePoint) tracedSince(paths *roaring.Bitmap, since route.Time) *roaring.Bitmap {
	traced := roaring.New()
	for d := range routeset.Dests(paths) {
		if measured, _ := v.Routes.Times(d); measured >= since && v.Routes.Source(d) == routeset.Probed {
			traced.Add(uint32(d))
		}
	}
	return traced
}

// diff1 is route.Diff as format 1 had it, which saw no change when the last hop only began or ceased to refuse packets.
func diff1(prev, next route.Route) []route.Zone {
	return slices.DeleteFunc(route.Diff(prev, next), func(z route.Zone) bool {
		return !z.Join.Answers() && len(z.Old) == 1 && len(z.New) == 1 && z.Old[0] == z.New[0]
	})
}

// importRecord1 orders the records of one time by their arrival, and knows nothing of removals.
func (a *applier) importRecord1(vp *VantagePoint, d routeset.Dest, r row, t storedTrace) {
	bare := len(r.Details) == 0
	switch r.beside = t.held; {
	case r.Mixed:
		a.writeLate(vp, d, r)
	case t.held == nil && bare:
		vp.Routes.Put(d, r.Route, r.At, r.source)
	case t.held == nil || r.At > t.held.At:
		a.adoptImport(vp, d, r, t)
	case !bare || r.At < t.held.At || !r.Route.Equal(t.held.Route):
		a.writeLate(vp, d, r)
	}
}

func (a *applier) heedCheck1(vp *VantagePoint, d routeset.Dest, x Doubt, verdict Verdict) {
	switch verdict {
	case Late:
		a.heedLate1(vp, d, x)
	case Mismatch:
		vp.raiseDoubt(d, x)
	case Confirmed:
		vp.settleDoubts(d, func(o Doubt) bool { return o.TTL == x.TTL && o.At <= x.At })
	}
}

func (a *applier) heedLate1(vp *VantagePoint, d routeset.Dest, x Doubt) {
	held := currentOf(vp, d)
	if held != nil && x.Hop.Answers() && held.At.Sub(x.At) < traceSpan && a.judge(vp, held.Route, x.TTL, x.Hop) == Mismatch {
		vp.raiseDoubt(d, x)
	}
}

func (a *applier) heedTrace1(vp *VantagePoint, d routeset.Dest, t storedTrace) {
	if t.adopted == nil {
		if len(t.moved) == 0 {
			return
		}
		if x := firstDifference(t.held.Route, t.Trace, t.moved[0]); t.At > t.held.At {
			vp.raiseDoubt(d, x)
		} else if measured(t.Trace, x.TTL) {
			a.heedLate1(vp, d, x)
		}
		return
	}
	r := t.adopted.Route
	if vp.notes.outdated.Contains(uint32(d)) && !slices.ContainsFunc(a.ledgers, func(l *EventLedger) bool {
		return l.ClosedAs == event.Undone && l.ClosedAt > t.At && l.Account(vp).State(d).Reported()
	}) {
		vp.notes.outdated.Remove(uint32(d))
	}
	vp.settleDoubts(d, func(x Doubt) bool {
		return r.Expect(x.TTL) == x.Hop || x.At <= t.At && (measured(*t.adopted, x.TTL) || a.judge(vp, r, x.TTL, x.Hop) != Mismatch)
	})
	if vp.notes.unsaved = true; len(t.moved) > 0 {
		if vp.notes.detoured.Remove(uint32(d)); t.checked > t.At {
			vp.notes.outdated.Add(uint32(d))
		}
	}
}

func (a *applier) settle1(f Fate, c *Change) {
	vp, d := a.VP(f.Change.VP), f.Change.Dest
	if current, ok := vp.Routes.Route(d, nil); f.Kind != InEvent || !ok || len(diff1(c.New, current)) > 0 {
		return
	}
	if l := a.Event(f.Event); l == nil || !l.Closed {
		vp.notes.detoured.Add(uint32(d))
	} else if l.ClosedAs == event.Undone && f.Change.At < l.ClosedAt {
		vp.notes.outdated.Add(uint32(d))
	}
	vp.notes.unsaved = true
}

func (a *applier) update1(u *EventUpdate) {
	l := a.Event(u.ID)
	switch {
	case l == nil && !u.Close.Live() && len(u.Moves) == 0:
		return
	case l == nil || u.Round > l.Round:
		if l != nil && !l.Closed {
			a.close1(l, event.Undone, a.now.Add(-event.SettleAfter))
		}
		l = a.openLedger(u.ID, u.Round)
	case u.Round < l.Round || l.Closed:
		return
	}
	l.revise(&EventUpdate{Leads: u.Leads, Missing: u.Missing}, a.version)
	for _, d := range u.Detours {
		l.Detours.Keep(d)
	}
	for _, m := range u.Moves {
		if vp := a.VP(m.VP); vp != nil && m.Paths != nil && m.To < ledger.States {
			if a.move(l, vp, m.Paths, m.To); slices.Contains(waiting, m.To) {
				a.move(l, vp, roaring.AndNot(m.Paths, vp.Routes.Tracked()), ledger.Excluded)
			}
		}
	}
	if !u.Close.Live() {
		a.close1(l, u.Close, u.Since)
	}
}

func (a *applier) close1(l *EventLedger, status event.Status, since route.Time) {
	for vp, acc := range l.Accounts() {
		n, reported := &vp.notes, acc.In(ledger.Changed, ledger.InferredChanged)
		switch status {
		case event.Merged:
			continue
		case event.Settled:
			n.outdated.Or(roaring.And(roaring.AndNot(acc.In(ledger.InferredChanged, ledger.Offline), n.detoured), vp.Routes.Tracked()))
		case event.Undone:
			if n.outdated.Or(roaring.And(reported, n.detoured)); since != 0 {
				n.outdated.Or(vp.tracedSince(reported, since))
			}
		}
		n.detoured.AndNot(reported)
		n.unsaved = true
	}
	if a.finish(l, status); status == event.Merged {
		a.closed = slices.DeleteFunc(a.closed, func(o *EventLedger) bool { return o == l })
		a.drop(l)
	} else {
		a.writeRound(l)
	}
}
