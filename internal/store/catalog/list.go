package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// Sieve picks among the events that have ever been shown. Its zero value picks them all.
type Sieve struct {
	// Since and Until, unless zero, keep those that were first seen before Until and had not closed by Since.
	Since, Until route.Time
	// After keeps those that changed after a version.
	After uint64
	// Live and Foreground leave out closed events, and background ones.
	Live, Foreground bool
}

func (q Sieve) passes(kind kinds, firstSeen, closed route.Time, version uint64) bool {
	return q.wants(kind) && version > q.After && (closed == 0 || !q.Live && closed >= q.Since) && (q.Until == 0 || firstSeen < q.Until)
}

func (q Sieve) wants(kind kinds) bool {
	return kind&foreground != 0 || kind&background != 0 && !q.Foreground
}

func (q Sieve) picks(e *event.Event) bool {
	return q.passes(kindOf(e), e.FirstSeen, e.Closed, e.Version)
}

// One List decodes at most rowsAtOnce rows, or passes over skipsPerRow times as many: a few milliseconds' work.
const (
	rowsAtOnce  = 512
	skipsPerRow = 16
)

// List returns some of the events that q picks, newest first from an ID downwards, and the ID to go on from.
// That is zero at the end. There may be more to come even if it returns none.
func (s *State) List(q Sieve, from event.ID) (events []*event.Event, next event.ID, err error) {
	if next = s.archive.Highest; q.Live {
		next = 0
	} else if from <= next {
		if events, next, err = s.listRows(q, from); err != nil {
			return nil, 0, fmt.Errorf("listing events: %w", err)
		}
	}
	events = append(events, s.events.Pick(func(e *event.Event) bool { return e.ID <= from && e.ID > next && q.picks(e) })...)
	slices.SortFunc(events, func(a, b *event.Event) int { return cmp.Compare(b.ID, a.ID) })
	return events, next, nil
}

func (s *State) listRows(q Sieve, from event.ID) (events []*event.Event, next event.ID, err error) {
	work := rowsAtOnce * skipsPerRow
	visit := func(key, row []byte) bool {
		id := event.ID(^binary.BigEndian.Uint64(key[1:]))
		if work--; work < 0 {
			next = id
			return false
		}
		// After a restart a row may be ahead of the log, and its event still in memory.
		if !q.wants(kinds(row[0])) || s.events.Get(id) != nil {
			return true
		}
		var e *event.Event
		if e, err = s.decodeEvent(row); e != nil && q.picks(e) {
			events = append(events, e)
		}
		work -= skipsPerRow
		return err == nil
	}
	for _, sh := range slices.Backward(s.archive.Shelves) {
		if sh.Number*idsPerShelf > from || !q.passes(sh.Kinds, sh.FirstSeen, sh.Closed, sh.Version) {
			continue
		}
		lo, hi := sh.keys(from)
		if failed := s.rows.Scan(lo, hi, visit); failed != nil || err != nil || next != 0 {
			return events, next, cmp.Or(failed, err)
		}
	}
	return events, 0, nil
}
