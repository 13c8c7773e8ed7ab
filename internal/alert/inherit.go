package alert

import (
	"slices"

	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/route"
)

// Release 0.4.0 kept no claims. It had a hidden alert for each further event of an outage.

// Spread names the alert that such a one was part of.
type Spread struct {
	From uint64 `cbor:"1,keyasint"`
}

// Inherits reports whether the state has alerts of that release for outages.
func (s *State) Inherits(cfg Config) bool {
	return slices.ContainsFunc(s.Alerts, func(a *Alert) bool { return a.Spread != nil || len(a.unclaimed(cfg)) > 0 })
}

func (a *Alert) unclaimed(cfg Config) []string {
	return slices.DeleteFunc(slices.Clone(a.Rules), func(rule string) bool {
		return a.Closed != 0 || a.Event == 0 || a.Postings[rule].Tally != nil || !cfg.onOutages(rule)
	})
}

// Inherit has each of those claim its events' paths, and all that are cut off by now at its places.
func (s *State) Inherit(cfg Config, now route.Time) {
	for _, a := range s.Alerts {
		a.notePostings(cfg, now)
		for _, rule := range a.unclaimed(cfg) {
			p := a.Postings[rule]
			p.Tally, a.Claim = &Tally{}, &outage.Claim{Told: now, Events: []uint64{a.Event}, Hops: a.Breaks}
			a.Postings[rule] = p
		}
	}
	for _, part := range s.Alerts {
		if part.Spread == nil || part.Closed != 0 {
			continue
		} else if whole := s.firing(part.Spread.From); whole != nil && whole.Claim != nil {
			whole.Claim.Follow(part.Event)
			whole.Parts = append(whole.Parts, part.Event)
		}
	}
	s.Alerts = slices.DeleteFunc(s.Alerts, func(a *Alert) bool { return a.Spread != nil })
}
