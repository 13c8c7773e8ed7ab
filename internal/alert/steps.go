package alert

import (
	"math"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

// mostSteps keeps everyday small outages from adding up to a page. journal/bugs/small-steps-never-page.md has the reasons.
const mostSteps = 16

// Step is an open event that is too small for a rule. Its Breaks are as they are now.
type Step struct {
	Event *api.Event
	Extent
	Breaks Breaks
}

// LeastStep is Least for an event that may match together with others.
func (r Rule) LeastStep(tracked uint32) uint32 {
	if r.MinUnreachable == 0 {
		return r.Least(tracked)
	}
	return max(r.Least(tracked)/mostSteps, 1)
}

// Together finds the steps whose paths mostly vanish after the same hops, and match the rule in sum. It returns all of a sum's events for each.
func (r Rule) Together(steps []Step) map[uint64][]uint64 {
	together := map[uint64][]uint64{}
	for _, first := range steps {
		hops := map[string]bool{}
		for at := range first.Breaks {
			hops[at.After] = at.After != ""
		}
		there, sum := func(at Break) bool { return hops[at.After] }, Extent{Tracked: first.Tracked}
		var ids []uint64
		for _, step := range steps {
			if step.Breaks.share(there) <= 0.5 {
				continue
			}
			dark := min(math.Round(step.Breaks.count(there)), float64(step.Unreachable))
			sum.Paths, sum.Unreachable = sum.Paths+step.Paths, sum.Unreachable+uint32(dark)
			sum.UnreachableWeight += step.UnreachableWeight * dark / float64(step.Unreachable)
			ids = append(ids, step.Event.GetId())
		}
		for _, id := range ids {
			if r.Matches(sum) && len(ids) > len(together[id]) {
				together[id] = ids
			}
		}
	}
	return together
}

// stepBeside reports whether an event matches no rule but together with another.
func (s *Sight) stepBeside(other *Sight) bool {
	return !slices.ContainsFunc(s.Rules, func(rule string) bool { return !slices.Contains(s.Steps[rule], other.Event.GetId()) })
}

// Summed reports whether an event has a firing alert that it matched a rule for only together with others.
func (s *State) Summed(id uint64, rule string) bool {
	a := s.following(id)
	return a != nil && a.Closed == 0 && slices.Contains(a.Summed, rule)
}

// Stepping reports whether an event's alert fires under a rule, or has a part in a sum that another's tells of.
func (s *State) Stepping(id uint64, rule string) bool {
	a := s.following(id)
	return a != nil && a.Closed == 0 && (a.firesUnder(rule) || a.carriedUnder(rule))
}

func (a *Alert) carriedUnder(rule string) bool {
	return a.Closed == 0 && a.Spread == nil && slices.Contains(a.Summed, rule) && !slices.Contains(a.Rules, rule)
}

// carrier returns the alert that tells of the sum of some steps, which break after some hops, or nil. Its own step may be mended.
func (s *State) carrier(rule string, steps []uint64, hops []string) (found *Alert) {
	for _, a := range s.Alerts {
		switch {
		case a.Closed != 0 || a.Spread != nil || !a.firesUnder(rule):
		case slices.Contains(steps, a.Event):
			return a
		case slices.Contains(a.Summed, rule) && slices.ContainsFunc(hops, func(hop string) bool { return slices.Contains(a.Breaks, hop) }):
			found = a
		}
	}
	return found
}

// carries reports whether an alert tells of a rule's sum for other events' alerts, and that has not been too small for the hold.
func (s *State) carries(cfg Config, look *Look, a *Alert, rule string) bool {
	return slices.Contains(a.Summed, rule) && slices.ContainsFunc(look.Events, func(sight *Sight) bool {
		step := s.following(sight.Event.GetId())
		if step == nil || !step.carriedUnder(rule) || s.carrier(rule, sight.Steps[rule], step.Breaks) != a {
			return false
		}
		since, calm := sight.Calm[rule]
		if sight.Event.GetClosedAt() != nil {
			since, calm = wire.Time(sight.Event.GetClosedAt()), true
		}
		return len(sight.Steps[rule]) > 0 || calm && !a.held(cfg, look, since)
	})
}

// carried returns the alerts of the other steps of the sums that one tells of.
func (s *State) carried(a *Alert) []*Alert {
	return slices.DeleteFunc(slices.Clone(s.Alerts), func(step *Alert) bool {
		return !slices.ContainsFunc(a.Summed, func(rule string) bool { return step.carriedUnder(rule) && s.carrier(rule, nil, step.Breaks) == a })
	})
}

// CarriesSum reports whether an event's alert has any of those.
func (s *State) CarriesSum(id uint64) bool {
	a := s.following(id)
	return a != nil && len(s.carried(a)) > 0
}

// untoldSums leaves out the rules whose sum another event's alert has told of, if this one is heard by itself.
func (s *State) untoldSums(a *Alert, sight *Sight, rules []string) []string {
	untold := slices.DeleteFunc(slices.Clone(rules), func(rule string) bool {
		return a.Spread == nil && !a.firesUnder(rule) && len(sight.Steps[rule]) > 0 && s.carrier(rule, sight.Steps[rule], sight.Breaks.hops()) != nil
	})
	if len(untold)+len(a.Rules) == 0 { // no alert is without a rule
		return rules
	}
	return untold
}
