package shard

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// EventLedger is a shard's account of one round of an event. Its fields are read-only.
type EventLedger struct {
	ID    event.ID
	Round int
	// Leads is how many of the event's leads the accounts cover.
	Leads int
	// Missing estimates the affected paths that have not been found yet.
	Missing int
	Audit   ledger.Audit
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

	shard    *State
	accounts []*account // by the vantage point's index
	began    route.Time
	// firstBegan is when the first of the event's earlier rounds began, if it has followed them closely.
	firstBegan route.Time
	background bool
	unseen     bool
	sites      sites
	// revised is like Version, but also counts the changes that no reader sees.
	revised uint64
	// day is the one under which a closed round's rows are filed.
	day day
	// pinned holds, until the round is frozen, the earlier rounds that its old routes are predicted from, as they were when it closed.
	// Each has only the paths that this round has too.
	pinned []*EventLedger
	// format1 is set if format 1 opened the round. It has no proofs or pages, and its routes are read from the history.
	format1 bool
	// inRows is set on one that was read from rows, and so may lack its accounts and detours.
	inRows bool
}

// account is one vantage point's part of a ledger.
type account struct {
	vp *VantagePoint
	*ledger.Account
	// proofs has one for each Changed path.
	proofs shelf
	// unlisted holds paths that the round once reported or took a change of, and whose state need not show it. It may be nil.
	unlisted *roaring.Bitmap
	// claimed holds paths that the planner called Changed, while the shard had no proof. It may be nil.
	claimed *roaring.Bitmap
	// unsuspected holds the waiting paths that nothing suggests have moved.
	unsuspected roaring.Bitmap
	// reportedAt is when the round last reported some of the paths.
	reportedAt route.Time
	// unfrozen holds, once the round has closed, the paths whose moves are still to be fixed. It is nil once all pages are written.
	unfrozen *roaring.Bitmap
	// freezing is set for as long.
	freezing *freezing
	// bit is that of unfrozen in the vantage point's sieve.
	bit uint32
}

func (acc *account) keepInMind(paths *roaring.Bitmap) {
	if acc.unlisted != nil {
		acc.unlisted.Or(paths)
	} else if !paths.IsEmpty() {
		acc.unlisted = paths
	}
}

// all returns every path that the round's end bears on. The caller owns the result.
func (acc *account) all() *roaring.Bitmap {
	paths := acc.In()
	if acc.unlisted != nil {
		paths.Or(acc.unlisted)
	}
	return paths
}

// held reports whether all has a path. The account may be nil.
func (acc *account) held(d routeset.Dest) bool {
	return acc != nil && acc.State(d) != ledger.None || acc.keepsInMind(d)
}

func (acc *account) keepsInMind(d routeset.Dest) bool {
	return acc != nil && acc.unlisted != nil && acc.unlisted.Contains(uint32(d))
}

// everReported reports whether the round has, or may have, reported a path. The account may be nil.
func (acc *account) everReported(d routeset.Dest) bool {
	return acc != nil && acc.Reports(d) || acc.keepsInMind(d)
}

func (l *EventLedger) roundID() roundID { return roundID{l.ID, l.Round} }

func (l *EventLedger) account(vp *VantagePoint) *account {
	if i, ok := l.find(vp); ok {
		return l.accounts[i]
	}
	return nil
}

// enrol returns a vantage point's account, which may be new.
func (l *EventLedger) enrol(vp *VantagePoint) *account {
	i, ok := l.find(vp)
	if !ok {
		l.accounts = slices.Insert(l.accounts, i, &account{vp: vp, Account: &ledger.Account{}})
	}
	return l.accounts[i]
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
	if i := vp.Index; i < len(l.accounts) && l.accounts[i].vp == vp { // as in any wide event; a search waits for memory at each step
		return i, true
	}
	return slices.BinarySearchFunc(l.accounts, vp.Index, func(a *account, index int) int { return a.vp.Index - index })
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

// inMemoryLedgers returns the open rounds, and then the lately closed.
func (s *State) inMemoryLedgers() []*EventLedger {
	return append(slices.DeleteFunc(slices.Clone(s.ledgers), func(l *EventLedger) bool { return l.Closed }), s.closed...)
}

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

// ledgerFor returns the open ledger of a round, which it may have to open, or nil if that round is over.
// An event can only happen again once it was undone, so a new round closes the one before.
func (a *applier) ledgerFor(id event.ID, round int) *EventLedger {
	last := a.Event(id)
	switch {
	case last != nil && last.Round == round && !last.Closed:
		return last
	case last != nil && last.Round >= round, a.ended.has(roundID{id, round}):
		return nil
	case last != nil && !last.Closed:
		a.closeLedger(last, event.Undone)
	}
	return a.openLedger(id, round)
}

func (s *State) openLedger(id event.ID, round int) *EventLedger {
	l := &EventLedger{ID: id, Round: round, Detours: &detour.Book{}, shard: s, began: s.now, Version: s.version, revised: s.version, format1: s.format1}
	if last := s.Event(id); last != nil {
		if s.unlist(last); !last.format1 {
			l.firstBegan = cmp.Or(last.firstBegan, last.began)
		}
	}
	s.ledgers = withLedger(s.ledgers, l)
	delete(s.saved.dropped, l.roundID())
	s.listStrays(l)
	return l
}

// unlist takes a closed ledger out of Events. It stays in memory for as long as any other.
func (s *State) unlist(l *EventLedger) { s.ledgers, l.revised = withoutLedger(s.ledgers, l), s.version }

// endedRounds remembers every round that has closed, so that none is ever opened again. IDs count up, so each takes about a bit.
type endedRounds struct{ roaring64.Bitmap }

func (r roundID) bit() uint64 { return uint64(r.number)<<40 | uint64(r.event) }

func (e *endedRounds) has(r roundID) bool { return e.Contains(r.bit()) }

// add takes the event's earlier rounds to have ended too.
func (e *endedRounds) add(r roundID) {
	for e.CheckedAdd(r.bit()) && r.number > 1 {
		r.number--
	}
}

func (s *State) move(l *EventLedger, vp *VantagePoint, paths *roaring.Bitmap, to ledger.State) {
	if paths.IsEmpty() {
		return
	}
	acc := l.enrol(vp)
	vp.enter(l, paths)
	before := acc.Counts()
	acc.Move(paths, to, s.version, s.now)
	acc.unsuspected.AndNot(paths)
	after := acc.Counts()
	for state, n := range after {
		l.Counts[state] += n - before[state]
	}
	l.Reporting += min(after.Reported(), 1) - min(before.Reported(), 1)
	l.Version, l.revised = s.version, s.version
}

// closedSince returns the rounds in memory that closed at or after a time, and can bear on a route.
func (s *State) closedSince(t route.Time) []*EventLedger {
	return withoutUnseen(s.closed[sort.Search(len(s.closed), func(i int) bool { return s.closed[i].ClosedAt >= t }):])
}
