// Package alert decides which events wake someone, and what they are told.
//
// It has no socket, disk or clock. Its whole State is one setting of the catalog, so a notice is stored, with its id,
// in the same write as the decision behind it. Whichever server leads next sends what is still in the outbox.
package alert

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/wire"
)

// format is the version of the stored State.
const format = 1

// State is all that alerting remembers.
type State struct {
	Format int `cbor:"1,keyasint"`
	// Through is the time of the last Look that was stored. Events that closed well before it have been judged.
	Through route.Time `cbor:"2,keyasint,omitempty"`
	// Alerts and Outbox are oldest first, and Windows by start.
	Alerts  []*Alert  `cbor:"3,keyasint,omitempty"`
	Windows []*Window `cbor:"4,keyasint,omitempty"`
	Outbox  []*Letter `cbor:"5,keyasint,omitempty"`
}

// Letter is a notice and the webhooks that have yet to accept it.
type Letter struct {
	Notice Stored[*api.Notice] `cbor:"1,keyasint"`
	To     []string            `cbor:"2,keyasint"`
}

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
	s.Outbox = slices.DeleteFunc(s.Outbox, func(l *Letter) bool {
		if l.Notice.Is.GetId() == id {
			l.To = slices.DeleteFunc(l.To, func(name string) bool { return name == receiver })
		}
		return len(l.To) == 0
	})
}

// List returns the alerts, newest first, and what each webhook is owed.
func (s *State) List(now route.Time) *api.ListAlertsResponse {
	res, backlogs := &api.ListAlertsResponse{AsOf: wire.Stamp(now)}, map[string]*api.Backlog{}
	for _, a := range slices.Backward(s.Alerts) {
		res.Alerts = append(res.Alerts, a.Message())
	}
	for _, l := range s.Outbox {
		for _, name := range l.To {
			if backlogs[name] == nil {
				backlogs[name] = &api.Backlog{Receiver: name, Oldest: l.Notice.Is.GetAt()}
				res.Backlogs = append(res.Backlogs, backlogs[name])
			}
			backlogs[name].Notices++
		}
	}
	return res
}

// post puts a notice in the outbox. Its id is made of what it is about and when it was decided.
func (s *State) post(n *api.Notice, subject string, to []string) {
	if len(to) > 0 {
		n.Id = fmt.Sprintf("%s-%s-%d", subject, api.Name(n.GetKind()), wire.Time(n.GetAt()))
		s.Outbox = append(s.Outbox, &Letter{Stored[*api.Notice]{n}, slices.Clone(to)})
	}
}
