package shard

import (
	"cmp"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// EventLedger is a shard's account of one round of an event. Its fields are read-only.
type EventLedger struct {
	ID    event.ID
	Round int
	// Leads is how many of the event's leads the accounts cover.
	Leads int
	// Missing estimates the affected paths that have not been found yet.
	Missing int
	Closed  bool
	// ClosedAs and ClosedAt are zero while it is open.
	ClosedAs event.Status
	ClosedAt route.Time
	// Version is the State's version at the ledger's latest change.
	Version uint64
	Detours *detour.Book
	// Counts sums the accounts, and Reporting counts those that have a reported path.
	Counts    ledger.Counts
	Reporting int

	accounts []account // by the vantage point's index
}

type account struct {
	vp *VantagePoint
	*ledger.Account
}

// Account returns the account of one vantage point. It is nil if there is none, which reads as empty.
func (l *EventLedger) Account(vp *VantagePoint) *ledger.Account {
	if l == nil {
		return nil
	}
	if i, ok := l.find(vp); ok {
		return l.accounts[i].Account
	}
	return nil
}

// Accounts visits the accounts in the order of State.VPs.
func (l *EventLedger) Accounts() iter.Seq2[*VantagePoint, *ledger.Account] {
	return func(yield func(*VantagePoint, *ledger.Account) bool) {
		for i := 0; l != nil && i < len(l.accounts) && yield(l.accounts[i].vp, l.accounts[i].Account); i++ {
		}
	}
}

func (l *EventLedger) find(vp *VantagePoint) (int, bool) {
	return slices.BinarySearchFunc(l.accounts, vp.Index, func(a account, index int) int { return a.vp.Index - index })
}

// Event returns an event's ledger if it is open or lately closed, and otherwise nil. Ledger finds older ones too.
func (s *State) Event(id event.ID) *EventLedger {
	if i, ok := findLedger(s.ledgers, id); ok {
		return s.ledgers[i]
	}
	return nil
}

// Events returns the ledgers that are open or lately closed, by ID. It is read-only, and good until the next entry.
func (s *State) Events() []*EventLedger { return s.ledgers }

func findLedger(ledgers []*EventLedger, id event.ID) (int, bool) {
	return slices.BinarySearchFunc(ledgers, id, func(l *EventLedger, id event.ID) int { return cmp.Compare(l.ID, id) })
}

func withLedger(ledgers []*EventLedger, l *EventLedger) []*EventLedger {
	i, _ := findLedger(ledgers, l.ID)
	return slices.Insert(ledgers, i, l)
}

func withoutLedger(ledgers []*EventLedger, l *EventLedger) []*EventLedger {
	if i, ok := findLedger(ledgers, l.ID); ok && ledgers[i] == l {
		return slices.Delete(ledgers, i, i+1)
	}
	return ledgers
}

// openLedger starts a round. An event can only happen again once it was undone, so that closes the round before.
func (a *applier) openLedger(id event.ID, round int) *EventLedger {
	if last := a.Event(id); last != nil {
		if !last.Closed {
			last.noteTracedSince(a.now.Add(-event.SettleAfter)) // no round lasts longer
			a.closeLedger(last, event.Undone)
		}
		a.ledgers = withoutLedger(a.ledgers, last)
	}
	l := &EventLedger{ID: id, Round: round, Detours: &detour.Book{}}
	a.ledgers = withLedger(a.ledgers, l)
	delete(a.saved.dropped, id)
	return l
}

func (s *State) move(l *EventLedger, vp *VantagePoint, paths *roaring.Bitmap, to ledger.State) {
	if paths.IsEmpty() {
		return
	}
	i, ok := l.find(vp)
	if !ok {
		l.accounts = slices.Insert(l.accounts, i, account{vp, &ledger.Account{}})
	}
	vp.enter(l, paths)
	acc := l.accounts[i]
	before := acc.Counts()
	acc.Move(paths, to, s.version, s.now)
	after := acc.Counts()
	for state, n := range after {
		l.Counts[state] += n - before[state]
	}
	l.Reporting += min(after.Reported(), 1) - min(before.Reported(), 1)
	l.Version = s.version
}

func (a *applier) closeLedger(l *EventLedger, status event.Status) {
	leftover := ledger.Superseded
	if status == event.Undone {
		leftover = ledger.Undone
	}
	for vp, acc := range l.Accounts() {
		vp.outdate(acc, status)
		a.move(l, vp, acc.In(ledger.Pending, ledger.Budget, ledger.Offline), leftover)
		vp.leave(l)
	}
	l.Closed, l.ClosedAs, l.ClosedAt, l.Version = true, status, a.now, a.version
	if status == event.Merged {
		a.dropLedger(l)
		return
	}
	a.closed = append(a.closed, l)
	a.write.Set(archiveKey(a.openDay(a.now), l.ID, l.Round), l.encode())
}

func (s *State) dropLedger(l *EventLedger) {
	if s.Event(l.ID) == l {
		s.ledgers, s.saved.dropped[l.ID] = withoutLedger(s.ledgers, l), true
	}
}

// noteTracedSince counts as detoured every reported path that has been traced since a time. Its history need not
// say so: the trace may have agreed with the detour of the round before, or been ruled on before the event took it.
func (l *EventLedger) noteTracedSince(since route.Time) {
	for vp, acc := range l.Accounts() {
		for d := range routeset.Dests(acc.In(ledger.Changed, ledger.InferredChanged)) {
			if measured, _ := vp.Routes.Times(d); measured >= since && vp.Routes.Source(d) == routeset.Probed {
				vp.mark(vp.notes.detoured, d)
			}
		}
	}
}

// undoneSince reports whether an event that reported a path has closed as undone since a time.
// A trace of that time may have met its detour, however late it is saved.
func (s *State) undoneSince(vp *VantagePoint, d routeset.Dest, at route.Time) bool {
	return slices.ContainsFunc(s.ledgers, func(l *EventLedger) bool {
		return l.ClosedAs == event.Undone && l.ClosedAt > at && l.Account(vp) != nil && l.Account(vp).State(d).Reported()
	})
}

// outdate notes the routes that an event's end leaves in the wrong.
func (v *VantagePoint) outdate(acc *ledger.Account, status event.Status) {
	if status == event.Merged {
		return
	}
	reported := acc.In(ledger.Changed, ledger.InferredChanged)
	wrong := roaring.And(reported, v.notes.detoured)
	if status == event.Settled {
		wrong = roaring.AndNot(acc.In(ledger.InferredChanged, ledger.Offline), v.notes.detoured)
		wrong.And(v.Routes.Tracked())
	}
	v.notes.outdated.Or(wrong)
	v.notes.detoured.AndNot(reported)
	v.notes.unsaved = true
}
