package alert

import (
	"fmt"
	"maps"
	"slices"

	"changewatch.dev/changewatch/api"
)

// relapse pages anew for an outage that was over but for a few paths, and has come again. Pagers take no notice of an alert
// that they hold already. So it closes and opens in one moment, for the receivers of the rules that match again.
func (s *State) relapse(cfg Config, look *Look, a *Alert, sight *Sight, matching []string) {
	rules := slices.DeleteFunc(cfg.InForce(), func(r Rule) bool {
		return !slices.Contains(sight.Relapsed, r.Name) || !slices.Contains(matching, r.Name)
	})
	if a.Remnant == 0 || a.Spread != nil || len(rules) == 0 {
		return
	}
	now, first := look.At, *a
	first.Closed, first.Witnesses, first.Hearing, first.Postings = now, nil, nil, map[string]Posting{}
	first.Round-- // or the new one would count as told
	for _, rule := range rules {
		if p, fired := a.Postings[rule.Name]; fired && p.Ended == 0 { // one that has ended fires again as it is
			first.Postings[rule.Name], p.Labels = p, maps.Clone(p.Labels)
			p.Labels["round"] = fmt.Sprint(a.Round)
			a.Postings[rule.Name] = p
			for _, name := range p.To {
				a.owe(name, now)
			}
		}
	}
	first.Unresolved = postedTo(first.Postings)
	for _, part := range s.firingParts(a) {
		part.Opened = now
	}
	a.Opened, a.Remnant = now, 0
	a.describe(sight.Description)
	s.Alerts = slices.Insert(s.Alerts, slices.Index(s.Alerts, a), &first)
	behind := a.turnRules(cfg, look, sight, matching, func(string) bool { return true })
	to := slices.DeleteFunc(slices.Clone(a.To), func(name string) bool {
		return !slices.Contains(behind, name) && !slices.ContainsFunc(rules, func(r Rule) bool { return r.Tells(name) })
	})
	s.tell(cfg, now, &first, api.NoticeKind_NOTICE_KIND_CLOSED, to)
	s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_OPENED, to)
}

// RemnantOf returns the Remnant of an event's firing alert, or zero.
func (s *State) RemnantOf(id uint64) uint32 {
	if a := s.following(id); a != nil && a.Closed == 0 {
		return a.Remnant
	}
	return 0
}

// Relapsed reports whether it was closed only to open again.
func (a *Alert) Relapsed() bool { return a.Closed != 0 && a.Remnant > 0 }
