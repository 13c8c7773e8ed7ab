package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
)

const (
	// inMemoryFor is how long a closed event stays in memory. It is twice the time in which it may happen again.
	inMemoryFor = 2 * event.SettleAfter
	// uncountedFor is the same for one that some shard has yet to count. Its tally is then asked of the shards at each reading.
	uncountedFor = 12 * time.Hour
	// sweepEvery spaces the moves to rows.
	sweepEvery = 10 * time.Second
	// idsPerShelf makes 30 days at 50 events a minute about 2,000 shelves.
	idsPerShelf = 1024
)

// archive holds the events that closed long ago, one to a row. Only a summary of each shelf is in memory.
type archive struct {
	Shelves []shelf `cbor:"1,keyasint,omitempty"` // by Number
	// Pruned hides the events that closed before it. Their rows go with the last of their shelf.
	Pruned route.Time `cbor:"2,keyasint,omitempty"`
	// Highest is the highest ID in rows.
	Highest event.ID `cbor:"3,keyasint,omitempty"`
}

// shelf sums up the archived events of a range of IDs, so that a search or a prune need not read them.
type shelf struct {
	_      struct{} `cbor:",toarray"`
	Number event.ID
	// FirstSeen is the earliest of them all. Closed and Version are the latest.
	FirstSeen, Closed route.Time
	Version           uint64
	// Kinds has every kind that is there.
	Kinds kinds
}

// kinds is the first byte of a row, by which a search passes over it without decoding it.
type kinds byte

const (
	background kinds = 1 << iota
	foreground
)

func kindOf(e *event.Event) kinds {
	switch {
	case e.Opened == 0 && len(e.Rounds) == 0:
		return 0 // it is kept only because histories name it
	case e.Background:
		return background
	}
	return foreground
}

// eventKey sorts the newest first, since rows can only be scanned upwards.
func eventKey(id event.ID) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, ^uint64(id)) }

// keys returns the range of a shelf's rows, from an ID downwards.
func (s shelf) keys(from event.ID) (lo, hi []byte) {
	first := s.Number * idsPerShelf
	return eventKey(min(from, first+idsPerShelf-1)), append(eventKey(first), 0)
}

func (a *archive) add(e *event.Event, rows kv.Writer) error {
	bare := *e
	bare.Evidence = nil
	data, err := codec.Marshal(&bare)
	if err != nil {
		return fmt.Errorf("saving event %d: %w", e.ID, err)
	}
	rows.Set(eventKey(e.ID), append([]byte{byte(kindOf(e))}, data...))
	i, found := slices.BinarySearchFunc(a.Shelves, e.ID/idsPerShelf, func(s shelf, n event.ID) int { return cmp.Compare(s.Number, n) })
	if !found {
		a.Shelves = slices.Insert(a.Shelves, i, shelf{Number: e.ID / idsPerShelf, FirstSeen: e.FirstSeen})
	}
	s := &a.Shelves[i]
	s.FirstSeen, s.Closed = min(s.FirstSeen, e.FirstSeen), max(s.Closed, e.Closed)
	s.Version, s.Kinds, a.Highest = max(s.Version, e.Version), s.Kinds|kindOf(e), max(a.Highest, e.ID)
	return nil
}

func (a *archive) prune(rows kv.Writer) {
	a.Shelves = slices.DeleteFunc(a.Shelves, func(s shelf) bool {
		if s.Closed < a.Pruned {
			rows.DeleteRange(s.keys(math.MaxUint64))
		}
		return s.Closed < a.Pruned
	})
}

// shelve moves the events that are picked to rows.
func (s *State) shelve(rows kv.Writer, picked func(*event.Event) bool) error {
	for _, e := range s.events.Remove(picked) {
		if err := s.archive.add(e, rows); err != nil {
			return err
		}
	}
	return nil
}

// sweep moves to rows what closed long ago. An event that some shard has yet to catch up with stays longer, and in the first cluster version for good.
func (s *State) sweep(rows kv.Writer) error {
	s.archive.prune(rows)
	return s.shelve(rows, func(e *event.Event) bool {
		if e.Counted() {
			return s.now.Sub(e.Closed) > inMemoryFor
		}
		return s.wanted != nil && !e.Status.Live() && s.now.Sub(e.Closed) > uncountedFor
	})
}

// Pruned returns the time before which closed rounds are past retention, even if their event has a later one.
func (s *State) Pruned() route.Time { return s.archive.Pruned }

// decodeEvent returns nil for an event that has been pruned.
func (s *State) decodeEvent(row []byte) (*event.Event, error) {
	e := new(event.Event)
	if err := codec.Unmarshal(row[1:], e); err != nil || e.Closed < s.archive.Pruned {
		return nil, err
	}
	return e, nil
}

// Event returns an event from memory or from its row, or nil if there is none.
func (s *State) Event(id event.ID) (*event.Event, error) {
	if e := s.events.Get(id); e != nil || id > s.archive.Highest || id == 0 {
		return e, nil
	}
	var e *event.Event
	row, err := s.rows.Get(eventKey(id))
	if len(row) > 0 {
		e, err = s.decodeEvent(row)
	}
	if err != nil {
		return nil, fmt.Errorf("reading event %d: %w", id, err)
	}
	return e, nil
}

// Resolve is Event, but follows merges.
func (s *State) Resolve(id event.ID) (*event.Event, error) {
	e, err := s.Event(id)
	for e != nil && e.Status == event.Merged {
		e, err = s.Event(e.Into)
	}
	return e, err
}
