package client

import (
	"fmt"
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
)

// Members is a local copy of events' paths, kept up to date by membership updates.
// The zero value is empty. It is not safe for concurrent use.
type Members struct {
	// Cursor is where to resume.
	Cursor string
	// Events holds every event that an update has named. Delete the closed ones when done with them.
	Events map[uint64]*EventMembers
	// Destinations turns a shard's destination numbers into addresses.
	Destinations map[uint32][]string
}

// EventMembers is one event and its paths.
type EventMembers struct {
	Event *api.Event
	// Accounts is by vantage point.
	Accounts map[string]*Account
}

// Account is the paths of one vantage point in one event, as sets of destination numbers.
type Account struct {
	Shard uint32
	Sets  map[api.PathState]*roaring.Bitmap
}

// Apply applies the next update.
func (m *Members) Apply(u *api.MembershipUpdate) error {
	if m.Events == nil {
		m.Events, m.Destinations = map[uint64]*EventMembers{}, map[uint32][]string{}
	}
	for _, e := range u.GetEvents() {
		if old := m.Events[e.GetId()]; old != nil && old.Event.GetRound() == e.GetRound() {
			old.Event = e
		} else {
			m.Events[e.GetId()] = &EventMembers{Event: e, Accounts: map[string]*Account{}}
		}
	}
	for _, n := range u.GetNumberings() {
		known := m.Destinations[n.GetShard()]
		if int(n.GetFirst()) > len(known) {
			return fmt.Errorf("an update was missed: shard %d numbers from %d, but only %d are known", n.GetShard(), n.GetFirst(), len(known))
		}
		m.Destinations[n.GetShard()] = append(known[:n.GetFirst()], n.GetDestinations()...)
	}
	for _, a := range u.GetAccounts() {
		if e := m.Events[a.GetEventId()]; e != nil && e.Event.GetRound() == a.GetRound() {
			if err := e.apply(a); err != nil {
				return err
			}
		}
	}
	m.Cursor = u.GetCursor()
	return nil
}

func (e *EventMembers) apply(a *api.Account) error {
	account := e.Accounts[a.GetVantagePoint()]
	if account == nil || !a.GetPartial() {
		account = &Account{Shard: a.GetShard(), Sets: map[api.PathState]*roaring.Bitmap{}}
		e.Accounts[a.GetVantagePoint()] = account
	}
	for _, set := range a.GetSets() {
		moved := roaring.New()
		if err := moved.UnmarshalBinary(set.GetDestinations()); err != nil {
			return fmt.Errorf("event %d at %s: %w", a.GetEventId(), a.GetVantagePoint(), err)
		}
		if a.GetPartial() {
			for _, other := range account.Sets {
				other.AndNot(moved)
			}
		}
		if old := account.Sets[set.GetState()]; old != nil {
			old.Or(moved)
		} else if set.GetState() != api.PathState_PATH_STATE_UNSPECIFIED {
			account.Sets[set.GetState()] = moved
		}
	}
	return nil
}

// Paths yields the vantage point and destination of each of an event's paths that is in a state, in no set order.
func (m *Members) Paths(event uint64, state api.PathState) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		if m.Events[event] == nil {
			return
		}
		for vp, account := range m.Events[event].Accounts {
			if account.Sets[state] == nil {
				continue
			}
			for d := range roaring.Values(account.Sets[state]) {
				if !yield(vp, m.Destinations[account.Shard][d]) {
					return
				}
			}
		}
	}
}
