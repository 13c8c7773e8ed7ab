package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog/format1"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
)

// loggedEntry is an entry of either format. OldNow is set in every entry of format 1, and in no other.
type loggedEntry struct {
	Entry
	OldNow  *route.Time      `cbor:"1,keyasint"`
	Reports []format1.Report `cbor:"2,keyasint"`
}

// Replicas stop at different checkpoints. So until the first entry of format 2, the events are a plain copy of the
// old grouping's, and depend on nothing else.

// loadOld reads the events of a checkpoint that was made before any entry of format 2.
func (s *State) loadOld(data []byte) error {
	if err := codec.Unmarshal(data, s.old); err != nil {
		return err
	}
	return s.copyOld()
}

// applyOld does what the release that logged the entry did.
func (s *State) applyOld(e *loggedEntry) (Outcome, error) {
	if s.old == nil {
		return Outcome{}, errors.New("catalog entry: it is in format 1, after one in a later format")
	}
	prune := e.Prune
	e.Now, e.Prune = *e.OldNow, 0
	out, before := s.do(&e.Entry), s.old.Version()
	if out.Swapped && e.Swap.Key == oldCommonKey {
		if err := s.adoptOldCommon(); err != nil {
			return out, fmt.Errorf("catalog entry: %w", err)
		}
	}
	for _, r := range e.Reports {
		s.old.Absorb(s.now, r, s.origins.Of)
	}
	if s.old.Due(s.now) {
		s.old.Tick(s.now)
	}
	if prune != 0 {
		s.old.Prune(prune)
		s.events.Prune(prune)
	}
	changed := s.old.Since(before)
	slices.SortFunc(changed, func(a, b *format1.Event) int { return cmp.Compare(a.Version, b.Version) })
	for _, old := range changed {
		e, err := convert(old)
		if err != nil {
			return out, err
		}
		s.events.Adopt(e)
	}
	return out, nil
}

func (s *State) copyOld() error {
	var events []*event.Event
	for _, old := range s.old.All() {
		e, err := convert(old)
		if err != nil {
			return err
		}
		events = append(events, e)
	}
	s.events = event.NewBook(s.old.Version(), event.ID(s.old.LastID()), events)
	return nil
}

// leaveOld ends format 1, if it has not ended. The events that closed long before go to rows without totals:
// the shards have their ledgers.
func (s *State) leaveOld(rows kv.Writer) error {
	if s.old == nil {
		return nil
	}
	s.events = event.NewBook(s.old.Version(), event.ID(s.old.LastID()), s.events.All())
	for _, e := range s.events.All() {
		s.newest = max(s.newest, e.FirstSeen)
	}
	s.old = nil
	return s.shelve(rows, func(e *event.Event) bool { return e.Closed != 0 && s.now.Sub(e.Closed) > inMemoryFor })
}

// convert relies on the fields of an event having kept their numbers.
func convert(old *format1.Event) (*event.Event, error) {
	e := new(event.Event)
	data, err := codec.Marshal(old)
	if err := errors.Join(err, codec.Unmarshal(data, e)); err != nil {
		return nil, fmt.Errorf("converting event %d from format 1: %w", old.ID, err)
	}
	e.Revised = e.Version
	return e, nil
}
