package shard

import (
	"fmt"
	"math"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// writeRound files a closed round, less its pages. A merged one leaves no record of its own.
func (a *applier) writeRound(l *EventLedger) {
	if l.ClosedAs == event.Merged {
		return
	}
	if l.day = a.openDay(a.now); l.day <= a.lastDay1 && l.Counts.Total() == 0 {
		return // it may only repeat a closing that format 1 filed today, whose row must stand
	}
	var w blob.Writer
	if l.writeSummary(&w); l.format1 {
		w.Bytes(encodeDetours(l.Detours))
		l.writeAccounts(&w)
		a.write.Set(l.roundID().summaryKey(l.day), w)
		return
	}
	a.write.Set(l.roundID().summaryKey(l.day), w)
	if l.Detours.Len() > 0 {
		a.write.Set(l.detoursKey(), encodeDetours(l.Detours))
	}
	for vp, acc := range l.Accounts() {
		w = w[:0]
		acc.Write(&w)
		a.write.Set(l.statesKey(vp.Index), w)
	}
}

// Summary returns the ledger of one round of an event, or of its latest if round is zero. It is nil if the shard has none.
// One that has left memory comes without its accounts and detours, which Account and Detours read.
func (s *State) Summary(id event.ID, round int) (found *EventLedger, err error) {
	lo, hi := roundID{id, round}, roundID{id, round + 1}
	if round == 0 {
		hi.number = math.MaxInt32
	}
	found = s.inMemory(id, round)
	for i := len(s.days) - 1; i >= 0 && err == nil; i-- {
		// An empty one may only repeat the closing of a round that format 1 had filed, since that kept no list of them.
		if found != nil && (!found.Closed || found.Counts.Total() > 0 || s.days[0] > s.lastDay1) {
			break
		}
		err = s.summaries(s.days[i], lo, hi, func(l *EventLedger) {
			if found == nil || l.Round > found.Round || l.Round == found.Round && l.format1 && found.Counts.Total() == 0 {
				found = l
			}
		})
	}
	return found, err
}

func (s *State) inMemory(id event.ID, round int) *EventLedger {
	if l := s.Event(id); round == 0 || l != nil && l.Round == round {
		return l
	}
	if i := slices.IndexFunc(s.closed, func(l *EventLedger) bool { return l.roundID() == roundID{id, round} }); i >= 0 && s.closed[i].ClosedAs != event.Merged {
		return s.closed[i]
	}
	return nil
}

// SummaryAt is Summary for the round that was going on at t, or else the latest.
func (s *State) SummaryAt(id event.ID, t route.Time) (*EventLedger, error) {
	if l := s.Event(id); id == 0 || l != nil && l.Round == 1 {
		return l, nil
	}
	round := 0
	for i, _ := slices.BinarySearch(s.days, dayOf(t)); i < len(s.days) && round == 0; i++ {
		err := s.summaries(s.days[i], roundID{id, 0}, roundID{id + 1, 0}, func(l *EventLedger) {
			if round == 0 && l.ClosedAt >= t {
				round = l.Round
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return s.Summary(id, round)
}

// summaries visits, in order, the rounds with lo <= round < hi that closed on a day.
func (s *State) summaries(on day, lo, hi roundID, visit func(*EventLedger)) error {
	err := s.scan(lo.summaryKey(on), hi.summaryKey(on), func(_, value []byte) error {
		in := blob.NewReader(value)
		l := readSummary(&in)
		l.day, l.inRows, l.format1 = on, true, in.More()
		visit(l)
		return in.Err()
	})
	if err != nil {
		return fmt.Errorf("reading the ledger of event %d: %w", lo.event, err)
	}
	return nil
}

// Ledger is Summary with the accounts.
func (s *State) Ledger(id event.ID, round int) (*EventLedger, error) {
	l, err := s.Summary(id, round)
	if l == nil || !l.inRows {
		return l, err
	}
	l.accounts, err = s.storedAccounts(l, 0, len(s.vps))
	return l, err
}

// Account is l.Account for a ledger that may have come from Summary.
func (s *State) Account(l *EventLedger, vp *VantagePoint) (*ledger.Account, error) {
	if acc := l.Account(vp); acc != nil || l == nil || !l.inRows {
		return acc, nil
	}
	found, err := s.storedAccounts(l, vp.Index, vp.Index+1)
	if len(found) == 0 {
		return nil, err
	}
	return found[0].Account, err
}

// storedAccounts reads those of the vantage points with lo <= index < hi.
func (s *State) storedAccounts(l *EventLedger, lo, hi int) (all []*account, err error) {
	if l.format1 {
		_, all, err = s.storedBody(l)
		return slices.DeleteFunc(all, func(acc *account) bool { return acc.vp.Index < lo || acc.vp.Index >= hi }), err
	}
	err = s.scan(l.statesKey(lo), l.statesKey(hi), func(key, value []byte) error {
		in := blob.NewReader(value)
		all = append(all, &account{vp: s.vps[lastNumber(key)], Account: ledger.Read(&in)})
		return in.End()
	})
	return all, err
}

func (s *State) storedBody(l *EventLedger) (detours []byte, accounts []*account, err error) {
	value, err := s.rows.Get(l.roundID().summaryKey(l.day))
	in := blob.NewReader(value)
	in.Fail(err)
	readSummary(&in)
	detours, accounts = s.readBody(&in)
	return detours, accounts, in.End()
}

// bookCache holds the detours of the closed rounds that were read last.
type bookCache = lru.Cache[roundID, func() (*detour.Book, error)]

func newBookCache() *bookCache {
	c, _ := lru.New[roundID, func() (*detour.Book, error)](4) // it fails only if the size is not positive
	return c
}

// Detours returns a function that gives a ledger's detours. For a round that has left memory its first call may take tens
// of milliseconds, and need not hold the shard still. EventPaths is quick after that.
func (s *State) Detours(l *EventLedger) (open func() (*detour.Book, error), err error) {
	if !l.inRows {
		return func() (*detour.Book, error) { return l.Detours, nil }, nil
	}
	if open, ok := s.books.Get(l.roundID()); ok {
		return open, nil
	}
	var value []byte
	if l.format1 {
		value, _, err = s.storedBody(l)
	} else {
		value, err = s.rows.Get(l.detoursKey())
	}
	if err != nil {
		return nil, fmt.Errorf("reading the detours of event %d: %w", l.ID, err)
	}
	open = sync.OnceValues(func() (*detour.Book, error) {
		book, err := decodeDetours(value)
		book.Predict(detour.Path{}) // the first one compiles it
		return book, err
	})
	s.books.Add(l.roundID(), open)
	return open, nil
}

// frozenMoves reads the pages of some paths, which must be in order.
func (s *State) frozenMoves(l *EventLedger, vp *VantagePoint, dests []routeset.Dest, visit func(routeset.Dest, move)) error {
	err := s.scan(l.pageKey(vp, dests[0]/pageSpan), l.pageKey(vp, dests[len(dests)-1]/pageSpan+1), func(key, value []byte) error {
		in, first := blob.NewReader(value), routeset.Dest(lastNumber(key))*pageSpan
		for in.More() && len(dests) > 0 && dests[0] < first+pageSpan {
			d, record := first+routeset.Dest(in.Below(pageSpan)), in.Bytes()
			for len(dests) > 0 && dests[0] < d {
				dests = dests[1:]
			}
			if len(dests) > 0 && dests[0] == d {
				m, err := vp.readMove(record, d)
				if in.Fail(err); err == nil {
					visit(d, m)
				}
			}
		}
		return in.Err()
	})
	if err != nil {
		return fmt.Errorf("reading the paths of event %d at %s: %w", l.ID, vp.Name, err)
	}
	return nil
}
