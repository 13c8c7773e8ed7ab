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

// mostOverdue bounds what waits whole for longer than KeepLetters, since all the state is written at each change.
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

func (c Config) has(receiver string) bool {
	return slices.ContainsFunc(c.Receivers, func(r Receiver) bool { return r.Name == receiver })
}

// abandonLetters folds the oldest of too many overdue letters, and those that a webhook has long refused while it took others.
// It gives one up only if its receiver has gone, or refuses the folded ones too.
func (s *State) abandonLetters(cfg Config, now route.Time) (abandoned []*Letter) {
	overdue := slices.DeleteFunc(slices.Clone(s.Outbox), func(l *Letter) bool { return !s.triedEnough(wire.Time(l.Notice.Is.GetAt())) })
	for i, l := range overdue {
		n, lost := l.Notice.Is, &Letter{Notice: l.Notice}
		l.To = slices.DeleteFunc(slices.Clone(l.To), func(name string) bool {
			passed, refused := l.Passed[name]
			switch refused = refused && s.triedEnough(passed); {
			case !cfg.has(name), refused && n == s.Missed(name):
				s.giveUp(name, n, now)
				lost.To = append(lost.To, name)
			case n.GetMissed() == nil && (refused || i < len(overdue)-mostOverdue && !s.mustArrive(name, n)):
				s.fold(cfg, now, name, n)
			default:
				return false
			}
			return true
		})
		if len(lost.To) > 0 {
			abandoned = append(abandoned, lost)
		}
	}
	s.Outbox = slices.DeleteFunc(s.Outbox, func(l *Letter) bool { return len(l.To) == 0 })
	return abandoned
}

// forgetAlerts drops those that closed long ago, unless an Alertmanager has yet to hear of them, or of their end.
func (s *State) forgetAlerts(cfg Config, now route.Time) {
	overdue, forgotten := 0, map[*Alert]bool{}
	for _, a := range slices.Backward(s.Alerts) {
		owed := a.Hearing.owedToAny() || len(a.Unresolved) > 0
		// An event that is to be judged again would raise a second alert if its first were forgotten.
		if a.Closed == 0 || cmp.Or(s.Whole, s.Through).Sub(a.Closed) <= keepAlerts || owed && !s.triedEnough(a.Closed) {
			continue
		}
		if slices.ContainsFunc(cfg.alertmanagers(), a.Hearing.Owed) {
			if overdue++; overdue <= mostOverdue {
				continue
			}
		}
		forgotten[a] = true
		s.letGo(cfg, now, a.Hearing, &api.Notice{At: wire.Stamp(a.Opened), Alert: &api.Alert{Id: a.ID}})
	}
	s.Alerts = slices.DeleteFunc(s.Alerts, func(a *Alert) bool { return forgotten[a] })
}

// letGo accounts for an alert that is being forgotten, to the Alertmanagers that have not heard of it.
func (s *State) letGo(cfg Config, now route.Time, h Hearing, about *api.Notice) {
	for _, name := range slices.Sorted(maps.Keys(h)) {
		switch {
		case !h.Owed(name):
		case cfg.has(name):
			s.fold(cfg, now, name, about)
		default:
			s.giveUp(name, about, now)
		}
	}
}

// giveUp notes that a receiver will never get a notice, or those that it stands for.
func (s *State) giveUp(receiver string, n *api.Notice, now route.Time) {
	from := wire.Time(cmp.Or(n.GetMissed().GetFirst(), n.GetAt()))
	if s.Losses == nil {
		s.Losses = map[string]Loss{}
	}
	loss, known := s.Losses[receiver]
	if !known || from < loss.Oldest {
		loss.Oldest = from
	}
	s.Losses[receiver] = Loss{loss.Notices + max(n.GetMissed().GetNotices(), 1), loss.Oldest, now}
}

func (s *State) givenUp() (all []*api.Backlog) {
	for _, name := range slices.Sorted(maps.Keys(s.Losses)) {
		all = append(all, &api.Backlog{Receiver: name, Notices: s.Losses[name].Notices, Oldest: wire.Stamp(s.Losses[name].Oldest)})
	}
	return all
}

// Shown leaves out of a list the backlogs of receivers that are no longer configured. What they were owed is still kept,
// in case it is this configuration that is wrong.
func (c Config) Shown(list *api.ListAlertsResponse) *api.ListAlertsResponse {
	gone := func(b *api.Backlog) bool { return !c.has(b.GetReceiver()) }
	list.Backlogs = slices.DeleteFunc(list.Backlogs, gone)
	return list
}
