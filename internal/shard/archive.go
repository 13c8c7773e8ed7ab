package shard

import (
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/blob"
	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
)

// Ledger returns the ledger of an event's latest round, from the rows if need be, or nil if the shard has none.
func (s *State) Ledger(id event.ID) (*EventLedger, error) {
	if l := s.Event(id); l != nil {
		return l, nil
	}
	return s.archived(id, true, s.decodeLedger)
}

// Summary is Ledger, but may leave out the accounts and detours, which take long to read.
func (s *State) Summary(id event.ID) (*EventLedger, error) {
	if l := s.Event(id); l != nil {
		return l, nil
	}
	return s.archived(id, true, func(value []byte) (*EventLedger, error) {
		in := blob.NewReader(value)
		return readSummary(&in), in.Err()
	})
}

// LedgerAt returns the ledger of the round that was going on at t, or else the latest, or nil.
func (s *State) LedgerAt(id event.ID, t route.Time) (*EventLedger, error) {
	if l := s.Event(id); id == 0 || l != nil && l.Round == 1 {
		return l, nil
	}
	l, err := s.archived(id, false, func(value []byte) (*EventLedger, error) {
		if in := blob.NewReader(value); readSummary(&in).ClosedAt < t {
			return nil, in.Err()
		}
		return s.decodeLedger(value)
	})
	if l != nil || err != nil {
		return l, err
	}
	return s.Ledger(id)
}

// archived returns the first, or the last, of an event's closed rounds for which decode gives a ledger.
func (s *State) archived(id event.ID, last bool, decode func([]byte) (*EventLedger, error)) (*EventLedger, error) {
	days := slices.Clone(s.days)
	if last {
		slices.Reverse(days)
	}
	var found *EventLedger
	for i := 0; i < len(days) && found == nil; i++ {
		err := s.scan(archiveKey(days[i], id, 0), archiveKey(days[i], id+1, 0), func(_, value []byte) (err error) {
			if last || found == nil {
				found, err = decode(value)
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("reading the ledger of event %d: %w", id, err)
		}
	}
	return found, nil
}

func (l *EventLedger) encode() []byte {
	var w blob.Writer
	w.Uint(uint64(l.ID))
	w.Uint(l.Version)
	w.Int(int64(l.ClosedAt))
	for _, n := range append([]int{int(l.ClosedAs), l.Round, l.Leads, l.Missing, l.Reporting}, l.Counts[:]...) {
		w.Int(int64(n))
	}
	detours, _ := codec.Marshal(l.Detours.All()) // plain data always encodes
	w.Bytes(detours)
	w.Len(len(l.accounts))
	for vp, acc := range l.Accounts() {
		w.Len(vp.Index)
		acc.Write(&w)
	}
	return w
}

func readSummary(in *blob.Reader) *EventLedger {
	l := &EventLedger{ID: event.ID(in.Uint()), Version: in.Uint(), ClosedAt: route.Time(in.Int()), ClosedAs: event.Status(in.Int())}
	l.Closed = !l.ClosedAs.Live()
	l.Round, l.Leads, l.Missing, l.Reporting = int(in.Int()), int(in.Int()), int(in.Int()), int(in.Int())
	for state := range ledger.Undone + 1 { // the states of format version 1
		l.Counts[state] = int(in.Int())
	}
	return l
}

func (s *State) decodeLedger(value []byte) (*EventLedger, error) {
	in := blob.NewReader(value)
	l := readSummary(&in)
	var detours []detour.Detour
	in.Fail(codec.Unmarshal(in.Bytes(), &detours))
	l.Detours = &detour.Book{}
	for _, d := range detours {
		l.Detours.Add(d)
	}
	for range in.Len() {
		if index, acc := in.Below(len(s.vps)), ledger.Read(&in); in.Err() == nil {
			l.accounts = append(l.accounts, account{s.vps[index], acc})
		}
	}
	return l, in.End()
}
