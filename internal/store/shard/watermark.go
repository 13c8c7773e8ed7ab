package shard

import "changewatch.dev/changewatch/internal/store/event"

// Watermark says how far a shard has come with the catalog. Its leader logs one whenever that changes.
type Watermark struct {
	// Events is a version of the catalog's book of events. The decisions logged so far were made with it known.
	Events uint64 `cbor:"1,keyasint,omitempty"`
	// Adrift says that the leader has lost touch with the catalog, and so has stopped probing.
	Adrift bool `cbor:"2,keyasint,omitempty"`
}

// Watermark returns the latest that was logged. It is nil until a leader has logged one, and read-only.
func (s *State) Watermark() *Watermark { return s.watermark }

// Knows reports whether the shard has been told of an event as it stood at a version.
// Without a watermark, only its ledgers can say otherwise.
func (w *Watermark) Knows(version uint64) bool { return w == nil || w.Events >= version }

// Ended reports whether the shard has closed the round that an event is in.
func (s *State) Ended(e *event.Event) bool { return s.ended.has(roundID{e.ID, e.Round}) }

// Owes reports whether the shard has yet to close its account of the round that an event is in, which has ended.
// Format 1 had no watermark and no list of the rounds that it had filed, and a new account would hide the filed one.
func (s *State) Owes(e *event.Event) bool {
	if l := s.Event(e.ID); l != nil {
		return l.Round < e.Round || l.Round == e.Round && !l.Closed
	}
	return e.Closed > max(s.lastTime1, s.origin.Born) && !s.watermark.Knows(e.Revised) && !s.ended.has(roundID{e.ID, e.Round})
}
