package alert

import (
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// keepLosses is how long the count of what a receiver never got is shown, from the last.
const keepLosses = 7 * 24 * time.Hour

// Loss counts what was given up for one receiver.
type Loss struct {
	Notices uint32     `cbor:"1,keyasint"`
	Oldest  route.Time `cbor:"2,keyasint"`
	Last    route.Time `cbor:"3,keyasint"`
}

// giveUp notes that a receiver will never get something from a time.
func (s *State) giveUp(receiver string, from, now route.Time) {
	if s.Losses == nil {
		s.Losses = map[string]Loss{}
	}
	loss, known := s.Losses[receiver]
	if !known || from < loss.Oldest {
		loss.Oldest = from
	}
	s.Losses[receiver] = Loss{loss.Notices + 1, loss.Oldest, now}
}

func (s *State) givenUp() (all []*api.Backlog) {
	for _, name := range slices.Sorted(maps.Keys(s.Losses)) {
		all = append(all, &api.Backlog{Receiver: name, Notices: s.Losses[name].Notices, Oldest: wire.Stamp(s.Losses[name].Oldest)})
	}
	return all
}

// Shown leaves out of a list the receivers that are no longer configured. What they were owed is still kept,
// in case it is this configuration that is wrong.
func (c Config) Shown(list *api.ListAlertsResponse) *api.ListAlertsResponse {
	gone := func(b *api.Backlog) bool {
		return !slices.ContainsFunc(c.Receivers, func(r Receiver) bool { return r.Name == b.GetReceiver() })
	}
	list.Backlogs, list.GivenUp = slices.DeleteFunc(list.Backlogs, gone), slices.DeleteFunc(list.GivenUp, gone)
	return list
}
