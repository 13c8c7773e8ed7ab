// Package alert decides which events wake someone, and what they are told.
//
// It has no socket, disk or clock. Its whole State is one setting of the catalog, so a notice is stored, with its id,
// in the same write as the decision behind it. Whichever server leads next sends what is still in the outbox.
package alert

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/codec"
)

// format is the version of the stored State.
const format = 1

// State is all that alerting remembers.
type State struct {
	Format int `cbor:"1,keyasint"`
	// Through is the time of the last Look that was stored. Events that closed well before it have been judged.
	Through route.Time `cbor:"2,keyasint,omitempty"`
	// Whole is set while looks are partial, to Through as it was before. What closed since then is judged again afterwards.
	Whole route.Time `cbor:"13,keyasint,omitempty"`
	// Tracked is, by rule, the latest count of all the paths that pass its filters. It stands in while shards are silent.
	Tracked map[string]uint32 `cbor:"14,keyasint,omitempty"`
	// Resumed is when looks last began again after a long break, in which nothing was sent either.
	Resumed route.Time `cbor:"15,keyasint,omitempty"`
	// Alerts and Outbox are oldest first, and Windows by start.
	Alerts  []*Alert  `cbor:"3,keyasint,omitempty"`
	Windows []*Window `cbor:"4,keyasint,omitempty"`
	Outbox  []*Letter `cbor:"5,keyasint,omitempty"`
	// Losses are by receiver.
	Losses map[string]Loss `cbor:"7,keyasint,omitempty"`
	// Pauses holds until when each webhook has asked to be left alone, by Receiver.key. It begins at cluster version 2.
	Pauses map[uint32]route.Time `cbor:"22,keyasint,omitempty"`
	// Cancelled names the latest windows that were ended before they began, so that doing so can be repeated.
	Cancelled []string `cbor:"12,keyasint,omitempty"`
	// Degraded is oldest first, and has taken in the minute from DegradedAsOf.
	Degraded     []*Degraded `cbor:"20,keyasint,omitempty"`
	DegradedAsOf route.Time  `cbor:"21,keyasint,omitempty"`
	// Surveyed is the time of the last Survey that changed anything.
	Surveyed route.Time `cbor:"23,keyasint,omitempty"`
	// Standings are those of the vantage points that are silent, or lately were. They begin at cluster version 4.
	Standings map[string]Standing `cbor:"40,keyasint,omitempty"`
	Restore   Restore             `cbor:"41,keyasint,omitzero"`
}

// Letter is a notice and the webhooks that have yet to accept it.
type Letter struct {
	Notice Stored[*api.Notice] `cbor:"1,keyasint"`
	To     []string            `cbor:"2,keyasint"`
	// Format says which fields a notice had when this one was posted. It is zero for those of release 0.1.0.
	Format int `cbor:"3,keyasint,omitempty"`
	// Passed holds when each of those webhooks first accepted another notice while this one waited.
	Passed map[string]route.Time `cbor:"4,keyasint,omitempty"`
}

// letterFormat must go up with each release that adds a field to a notice, and the one before join releasedNotices.
const letterFormat = 5

// Stored keeps a message of the public API in its own encoding, which is stable.
type Stored[M proto.Message] struct{ Is M }

// MarshalBinary gives equal bytes for equal messages.
func (s Stored[M]) MarshalBinary() ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{}, s.Is)
}

// UnmarshalBinary reverses MarshalBinary.
func (s *Stored[M]) UnmarshalBinary(data []byte) error {
	s.Is = s.Is.ProtoReflect().Type().New().Interface().(M)
	return proto.Unmarshal(data, s.Is)
}

// Decode reverses Encode. No data is the empty State.
func Decode(data []byte) (*State, error) {
	s := &State{Format: format}
	if len(data) == 0 {
		return s, nil
	}
	if err := codec.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("reading the state of alerts: %w", err)
	}
	if s.Format != format {
		return nil, fmt.Errorf("the state of alerts is stored in format %d, and this program reads format %d", s.Format, format)
	}
	for _, w := range s.Windows { // release 0.1.0 took times that cannot be listed, and stored no Raised
		w.Plan.Is.Start, w.Plan.Is.End = wire.Stamp(min(w.start(), lastTime)), wire.Stamp(min(w.end(), lastTime))
		if after := w.Plan.Is.GetAftermath(); w.Raised == 0 && after.GetPaths() > 0 {
			w.Raised = wire.Time(after.GetAt())
		}
	}
	return s, nil
}

// Encode gives equal bytes for equal states.
func (s *State) Encode() ([]byte, error) { return codec.Marshal(s) }

// Waiting returns the notices that a webhook has yet to accept, oldest first.
func (s *State) Waiting(receiver string) (notices []*api.Notice) {
	for _, l := range s.Outbox {
		if slices.Contains(l.To, receiver) {
			notices = append(notices, l.Notice.Is)
		}
	}
	return notices
}

// Accepted notes that a webhook has a notice.
func (s *State) Accepted(receiver, id string) {
	s.Skipped(receiver, id)
	for _, l := range s.Outbox {
		if _, passed := l.Passed[receiver]; !passed && slices.Contains(l.To, receiver) {
			if l.Passed == nil {
				l.Passed = map[string]route.Time{}
			}
			l.Passed[receiver] = s.Through
		}
	}
}

// Skipped notes that a webhook needs a notice no longer.
func (s *State) Skipped(receiver, id string) {
	s.Outbox = slices.DeleteFunc(s.Outbox, func(l *Letter) bool {
		if l.Notice.Is.GetId() == id {
			l.To = slices.DeleteFunc(l.To, func(name string) bool { return name == receiver })
		}
		return len(l.To) == 0
	})
}

// List returns the alerts, newest first, and what each receiver is owed.
func (s *State) List(now route.Time) *api.ListAlertsResponse {
	res := &api.ListAlertsResponse{AsOf: wire.Stamp(now), Backlogs: s.backlogs(), GivenUp: s.givenUp(), PartialSince: wire.Stamp(s.Whole)}
	if s.Whole == 0 && now.Sub(s.Through) > 2*overlap { // no look has succeeded, not even a partial one
		res.PartialSince = wire.Stamp(s.Through)
	}
	for _, a := range slices.Backward(s.Alerts) {
		if a.Spread == nil {
			res.Alerts = append(res.Alerts, s.Message(a))
		}
	}
	for _, a := range slices.Backward(s.Degraded) {
		res.Degraded = append(res.Degraded, a.Message.Is)
	}
	for _, w := range s.Windows {
		if _, ends := w.Alarm(); now < ends {
			res.NotBack = append(res.NotBack, w.Plan.Is)
		} else if now.Sub(ends) <= keepAlerts && ends != 0 {
			res.NotBackClosed = append(res.NotBackClosed, w.Plan.Is)
		}
	}
	return res
}

// Owes reports whether a receiver has yet to accept something.
func (s *State) Owes(receiver string) bool {
	return slices.ContainsFunc(s.backlogs(), func(b *api.Backlog) bool { return b.GetReceiver() == receiver })
}

func (s *State) backlogs() (all []*api.Backlog) {
	byName := map[string]*api.Backlog{}
	owe := func(name string, since route.Time) {
		if byName[name] == nil {
			byName[name] = &api.Backlog{Receiver: name, Oldest: wire.Stamp(since)}
			all = append(all, byName[name])
		}
		byName[name].Notices++
	}
	unheard := func(h Hearing, since route.Time) {
		for _, name := range slices.Sorted(maps.Keys(h)) {
			if h.Owed(name) {
				owe(name, since)
			}
		}
	}
	firing := func(names []string, h Hearing, closed route.Time) {
		for _, name := range slices.DeleteFunc(slices.Clone(names), h.Owed) {
			owe(name, closed)
		}
	}
	for _, l := range s.Outbox {
		for _, name := range l.To {
			owe(name, wire.Time(l.Notice.Is.GetAt()))
		}
	}
	for _, a := range s.Alerts {
		unheard(a.Hearing, a.Opened)
		firing(a.Unresolved, a.Hearing, a.Closed)
	}
	for _, a := range s.Degraded {
		unheard(a.Hearing, a.Opened())
		firing(a.Unresolved, a.Hearing, a.Closed)
	}
	for _, w := range s.Windows {
		unheard(w.Hearing, w.Raised)
	}
	return all
}

// post puts a notice in the outbox. Its id is made of what it is about and when it was decided.
func (s *State) post(n *api.Notice, subject string, to []string) {
	if len(to) > 0 {
		n.Id = fmt.Sprintf("%s-%s-%d", subject, api.Name(n.GetKind()), wire.Time(n.GetAt()))
		s.Outbox = append(s.Outbox, &Letter{Notice: Stored[*api.Notice]{n}, To: slices.Clone(to), Format: letterFormat})
	}
}
