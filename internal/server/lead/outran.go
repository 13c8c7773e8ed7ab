package lead

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A salvaged shard may be from a later moment than its catalog. A closed ledger never opens again, so the two agree only
// if a round ends in both once it has in either, and if no event from before the restore goes on to a round that was used.

// Ending says that a shard has closed a round which the catalog has as live.
type Ending struct {
	Event  event.ID     `cbor:"1,keyasint"`
	Round  int          `cbor:"2,keyasint"`
	Status event.Status `cbor:"3,keyasint"`
	At     route.Time   `cbor:"4,keyasint"`
}

func outran(s *shard.State, e *event.Event) bool { return e.Status.Live() && s.Ended(e) }

// EndingOf returns nil unless the shard has outrun the catalog with an event.
func EndingOf(s *shard.State, e *event.Event) (*Ending, error) {
	if !outran(s, e) {
		return nil, nil
	}
	l, err := s.Summary(e.ID, e.Round)
	if l == nil { // it was merged, into an event that may be lost
		return &Ending{e.ID, e.Round, event.Settled, s.Now()}, err
	}
	return &Ending{e.ID, e.Round, l.ClosedAs, l.ClosedAt}, err
}

// Outrun returns, closed, the live events from before a restore that some shard has ended. Once they are logged, the Pool must be thrown away.
func (a *Adder) Outrun(cat *catalog.State) (closed []*event.Event) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, end := range a.endings {
		e := cat.Events().Get(end.Event)
		if e != nil && cat.Inherited(e) && e.Status.Live() && e.Round == end.Round && !slices.ContainsFunc(closed, func(o *event.Event) bool { return o.ID == e.ID }) {
			over := *e
			over.Status, over.Closed = end.Status, end.At
			closed = append(closed, &over)
		}
	}
	a.endings = nil
	return closed
}

// resumable returns the events that a new pool takes up.
func resumable(cat *catalog.State, now route.Time) []*event.Event {
	return slices.DeleteFunc(cat.Events().Recent(now), func(e *event.Event) bool { return !e.Status.Live() && cat.Inherited(e) })
}

// orphans closes the shard's open rounds that are not among all the catalog's events. Nobody would work on them, or notice their undo.
// Once they are settled, a return is a change like any other.
func orphans(s *shard.State, all []*event.Event) (closings []shard.EventUpdate) {
	for _, l := range s.Events() {
		if !l.Closed && !slices.ContainsFunc(all, func(e *event.Event) bool { return e.ID == l.ID && e.Round >= l.Round }) {
			closings = append(closings, shard.EventUpdate{ID: l.ID, Round: l.Round, Missing: l.Missing, Close: event.Settled})
		}
	}
	return closings
}
