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

// A rule on unreachable paths fires for an outage, which may end, and come again, while its round goes on.

// Page is the time for which a round's alert has fired under a rule. To is zero while it does.
type Page struct {
	Event uint64
	Round uint32
	// Overlaps says that its round was open when the other was shown.
	Overlaps        bool
	Began, From, To route.Time
}

// PagesBeside returns those of other events that have fired during a round, oldest first.
func (s *State) PagesBeside(e *api.Event, rule string) (pages []Page) {
	for _, a := range s.Alerts {
		its, posted := a.Description.Is.GetEvent(), a.Postings[rule]
		overlaps := its.GetClosedAt() == nil || wire.Time(its.GetClosedAt()) > wire.Time(e.GetOpenedAt())
		p := Page{a.Event, a.Round, overlaps, wire.Time(its.GetBeganAt()), posted.From, cmp.Or(posted.Ended, a.Closed)}
		paged := slices.Contains(a.Rules, rule) || slices.Contains(a.PagedElsewhere, rule)
		if a.HasEvent() && !a.Reopened && a.Event != e.GetId() && paged && (p.To == 0 || p.To > wire.Time(e.GetBeganAt())) {
			pages = append(pages, p)
		}
	}
	return pages
}

// AnsweredUntil returns the time up to which a round's outages are no news under a rule, since their alert or their window has ended.
func (s *State) AnsweredUntil(e *api.Event, rule string, now route.Time) (until route.Time) {
	for _, a := range s.Alerts {
		for name, p := range a.Postings {
			if a.Event == e.GetId() && (name == rule || a.Closed != 0) && p.Ended > wire.Time(e.GetBeganAt()) { // the rule may have been renamed
				until = max(until, p.Ended)
			}
		}
	}
	for _, w := range s.Windows {
		if w.has(e) && w.Plan.Is.GetAllowUnreachable() && !w.inForce(e, now) {
			until = max(until, w.end().Add(5*time.Second)) // which the least outage brings to sealAfter
		}
	}
	return until
}

// endRules ends those that have been calm for the hold. It returns the webhooks that must hear of it.
func (a *Alert) endRules(cfg Config, look *Look, sight *Sight, mayGoOn func(rule string) bool) (to []string) {
	for _, rule := range cfg.InForce() {
		p, fired := a.Postings[rule.Name]
		since, calm := sight.Calm[rule.Name]
		if !fired || p.Ended != 0 || !calm || look.Upgrading || mayGoOn(rule.Name) || sight.Holding[rule.Name] > 0 || !a.held(cfg, look, since) {
			continue
		}
		p.Ended = look.At
		a.Postings[rule.Name] = p
		a.describe(sight.Description)
		to = append(to, slices.DeleteFunc(slices.Clone(a.To), func(name string) bool { return !rule.Tells(name) })...)
	}
	a.endRenamed(cfg, look.At)
	return to
}

// endRenamed ends the rules that are no longer in force once the alert's rules on outages have, since any of those may be it.
func (a *Alert) endRenamed(cfg Config, now route.Time) {
	gone, ended := maps.Clone(a.Postings), false
	for _, rule := range cfg.InForce() {
		if rule.MinUnreachable > 0 && slices.Contains(a.Rules, rule.Name) {
			if ended = gone[rule.Name].Ended != 0; !ended {
				return
			}
		}
		delete(gone, rule.Name)
	}
	for name, p := range gone {
		if ended && p.Ended == 0 {
			p.Ended = now
			a.Postings[name] = p
		}
	}
}

// endOutages lets a round whose alert closes page for its next outage.
func (a *Alert) endOutages(cfg Config, now route.Time) {
	for _, rule := range cfg.InForce() {
		if p, fired := a.Postings[rule.Name]; fired && rule.MinUnreachable > 0 {
			p.Ended = cmp.Or(p.Ended, now)
			a.Postings[rule.Name] = p
		}
	}
}

func (a *Alert) endedRules() []string {
	return slices.DeleteFunc(slices.Clone(a.Rules), func(rule string) bool { return a.Postings[rule].Ended == 0 })
}

func (a *Alert) relieved() bool { return len(a.Rules) > 0 && len(a.endedRules()) == len(a.Rules) }

// concluded reports whether an outage of the round has had an alert that is closed.
func (s *State) concluded(e *api.Event) bool {
	return slices.ContainsFunc(s.Alerts, func(a *Alert) bool {
		return a.Closed != 0 && a.Event == e.GetId() && a.Round == e.GetRound() && len(a.endedRules()) > 0
	})
}
