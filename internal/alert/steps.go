package alert

import (
	"math"
	"slices"

	"changewatch.dev/changewatch/api"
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

// untoldSums leaves out the rules whose sum another event's alert has told of, if this one is heard by itself.
func (s *State) untoldSums(a *Alert, sight *Sight, rules []string) []string {
	untold := slices.DeleteFunc(slices.Clone(rules), func(rule string) bool {
		return a.Spread == nil && !fireUnder([]*Alert{a}, rule) && slices.ContainsFunc(sight.Steps[rule], func(id uint64) bool {
			other := s.following(id)
			return other != nil && other.Closed == 0 && other.Spread == nil && fireUnder([]*Alert{other}, rule)
		})
	})
	if len(untold)+len(a.Rules) == 0 { // no alert is without a rule
		return rules
	}
	return untold
}
