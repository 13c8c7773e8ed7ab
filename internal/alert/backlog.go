package alert

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// keepLosses is how long the count of what a receiver never got is shown, from the last.
const keepLosses = 7 * 24 * time.Hour

// mostOverdue bounds what waits for longer than KeepLetters, since the whole state is written at each change.
const mostOverdue = 256

// Loss counts what was given up for one receiver.
type Loss struct {
	Notices uint32     `cbor:"1,keyasint"`
	Oldest  route.Time `cbor:"2,keyasint"`
	Last    route.Time `cbor:"3,keyasint"`
}

// triedEnough reports whether what has been owed since a time is overdue.
func (s *State) triedEnough(since route.Time) bool {
	return s.Through.Sub(max(since, s.Resumed)) > KeepLetters
}

// abandonLetters gives up an overdue letter if its webhook has gone, or has long been taking others. A webhook that is merely down keeps them.
func (s *State) abandonLetters(cfg Config, now route.Time) (abandoned []*Letter) {
	overdue := 0
	for _, l := range slices.Backward(s.Outbox) {
		at, lost := wire.Time(l.Notice.Is.GetAt()), &Letter{Notice: l.Notice}
		if !s.triedEnough(at) {
			continue
		}
		overdue++
		l.To = slices.DeleteFunc(l.To, func(name string) bool {
			passed, refuses := l.Passed[name]
			if overdue <= mostOverdue && slices.Contains(cfg.webhooks(), name) && (!refuses || !s.triedEnough(passed)) {
				return false
			}
			s.giveUp(name, at, now)
			lost.To = append(lost.To, name)
			return true
		})
		if len(lost.To) > 0 {
			abandoned = append(abandoned, lost)
		}
	}
	s.Outbox = slices.DeleteFunc(s.Outbox, func(l *Letter) bool { return len(l.To) == 0 })
	return abandoned
}

// forgetAlerts drops those that closed long ago, unless an Alertmanager has yet to hear of them.
func (s *State) forgetAlerts(cfg Config, now route.Time) {
	overdue, forgotten := 0, map[*Alert]bool{}
	for _, a := range slices.Backward(s.Alerts) {
		// An event that is to be judged again would raise a second alert if its first were forgotten.
		if a.Closed == 0 || cmp.Or(s.Whole, s.Through).Sub(a.Closed) <= keepAlerts || a.Hearing.owedToAny() && !s.triedEnough(a.Closed) {
			continue
		}
		if slices.ContainsFunc(cfg.alertmanagers(), a.Hearing.Owed) {
			if overdue++; overdue <= mostOverdue {
				continue
			}
		}
		forgotten[a] = true
		for name := range a.Hearing {
			if a.Hearing.Owed(name) {
				s.giveUp(name, a.Opened, now)
			}
		}
	}
	s.Alerts = slices.DeleteFunc(s.Alerts, func(a *Alert) bool { return forgotten[a] })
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
