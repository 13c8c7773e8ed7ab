package alert

import (
	"fmt"
	"maps"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// relapse pages anew for an outage that had ended under a rule, or was over but for a few paths, and has come again.
// Pagers take no notice of an alert that they hold already. So it closes and opens in one moment, for that rule's webhooks.
func (s *State) relapse(cfg Config, now route.Time, a *Alert, sight *Sight, matching []string) {
	rules := slices.DeleteFunc(cfg.InForce(), func(r Rule) bool {
		again := a.Postings[r.Name].Ended != 0 || a.Remnant[r.Name] > 0 && slices.Contains(sight.Relapsed, r.Name)
		return !again || !slices.Contains(matching, r.Name)
	})
	if len(rules) == 0 {
		return
	}
	first := &Alert{
		ID: a.ID, Event: a.Event, Round: a.Round, Rules: a.Rules, Opened: a.Opened, Closed: now, Reopened: true,
		Description: a.Description, Postings: map[string]Posting{},
	}
	for _, rule := range rules {
		delete(a.Remnant, rule.Name)
		p, fired := a.Postings[rule.Name]
		if !fired {
			continue
		}
		if p.Ended == 0 { // to Alertmanager, only other labels make another alert
			first.Postings[rule.Name] = p
			p.Labels = maps.Clone(p.Labels)
			p.Labels["round"] = fmt.Sprint(a.Round)
		}
		p.From, p.Ended, p.Past = now, 0, nil
		a.Postings[rule.Name] = p
		for _, name := range p.To {
			a.owe(name, now)
		}
	}
	if a.describe(sight.Description); a.Spread != nil {
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, a.To)
		return
	}
	for _, part := range s.firingParts(a) {
		part.Opened = now
	}
	a.Opened, first.Unresolved = now, postedTo(first.Postings)
	s.Alerts = slices.Insert(s.Alerts, slices.Index(s.Alerts, a), first)
	to := slices.DeleteFunc(slices.Clone(a.To), func(name string) bool {
		return !slices.ContainsFunc(rules, func(r Rule) bool { return r.Tells(name) })
	})
	s.tell(cfg, now, first, api.NoticeKind_NOTICE_KIND_CLOSED, to)
	s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_OPENED, to)
}

// RemnantOf returns the Remnant of an event's firing alert, or zero.
func (s *State) RemnantOf(id uint64, rule string) uint32 {
	if a := s.following(id); a != nil && a.Closed == 0 {
		return a.Remnant[rule]
	}
	return 0
}
