package oncall

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
)

// stepsRead bounds the events that are measured for one rule's sum. The largest go first.
const stepsRead = 64

// sumSteps finds the events that are each too small for a rule, and match it together.
func (l *looking) sumSteps(rule alert.Rule, small []*api.Event, tracked uint32) error {
	if rule.MinUnreachable == 0 || l.look.Upgrading {
		return nil
	}
	left, err := l.leftovers(rule)
	if err != nil {
		return err
	}
	var steps []alert.Step
	for _, e := range l.mayBeSteps(rule, small, left, tracked) {
		step, err := l.stepOf(rule, e)
		if err := l.setAside(e.GetId(), err); err != nil {
			return err
		}
		if err == nil && step.Unreachable > 0 {
			steps = append(steps, step)
		}
	}
	// What an undone step seems to have left may only await its traces. So that can hold an alert, and raises none.
	raising, holding := rule.Together(steps), rule.Together(slices.Concat(steps, left))
	for _, step := range left {
		if ids := holding[step.Event.GetId()]; len(ids) > 1 {
			l.sight(step.Event).Steps[rule.Name] = ids
		}
	}
	for _, step := range steps {
		e, together := step.Event, raising
		if l.state.Stepping(e.GetId(), rule.Name) {
			together = holding
		}
		if len(together[e.GetId()]) == 0 {
			continue
		}
		l.sight(e).Steps[rule.Name] = together[e.GetId()]
		delete(l.sight(e).Calm, rule.Name)
		l.forget(about(e, calmSince, rule.Name))
		if slices.Contains(l.sight(e).Rules, rule.Name) { // by itself, at its worst
			continue
		}
		h, err := l.harm(rule, e, step.Extent) // as remembered
		if err == nil {
			err = cmp.Or(l.noteOutage(rule, e, h), l.matched(rule, e, step.Extent, true))
		}
		if err := l.setAside(e.GetId(), err); err != nil {
			return err
		}
	}
	return nil
}

// leftovers measures what the closed rounds of a rule's alerts have left cut off.
func (l *looking) leftovers(rule alert.Rule) (steps []alert.Step, _ error) {
	for _, a := range l.state.Alerts {
		e := l.followedEvents[a.Event]
		if a.Closed != 0 || e.GetClosedAt() == nil || !l.state.Stepping(a.Event, rule.Name) {
			continue
		}
		step, err := l.leftover(rule, e)
		if err := l.setAside(a.Event, err); err != nil {
			return nil, err
		}
		if err == nil && step.Unreachable > 0 {
			steps = append(steps, step)
		}
	}
	return steps, nil
}

func (l *looking) leftover(rule alert.Rule, e *api.Event) (step alert.Step, err error) {
	if step.Extent, err = l.stillCutOff(rule, e); err != nil || step.Unreachable == 0 {
		return step, err
	}
	its := proto.CloneOf(e)
	its.Tally = &api.Tally{Reported: step.Paths}
	h, err := l.harm(rule, its, step.Extent)
	step.Event, step.Breaks = e, h.breaks
	return step, err
}

// mayBeSteps returns the open events that have been steps, and the others if they have moved enough paths between them.
func (l *looking) mayBeSteps(rule alert.Rule, small []*api.Event, left []alert.Step, tracked uint32) (events []*api.Event) {
	var others []*api.Event
	var paths uint32
	for _, step := range left {
		paths += step.Paths
	}
	for _, e := range small {
		switch n := e.GetTally().GetReported(); {
		case e.GetClosedAt() != nil, l.state.ExcusesOutage(e, l.now):
		case l.state.Summed(e.GetId(), rule.Name):
			events, paths = append(events, e), paths+n
		case n >= rule.LeastStep(tracked):
			others, paths = append(others, e), paths+n
		}
	}
	if len(events)+len(others)+len(left) < 2 || paths < rule.Least(tracked) {
		return events
	}
	slices.SortStableFunc(others, func(a, b *api.Event) int { return cmp.Compare(b.GetTally().GetReported(), a.GetTally().GetReported()) })
	return append(events, others[:min(len(others), stepsRead)]...)
}

// stepOf measures what an event has cut off now. One that has been a step is calm, unless it proves to be one still.
func (l *looking) stepOf(rule alert.Rule, e *api.Event) (step alert.Step, err error) {
	if l.state.Summed(e.GetId(), rule.Name) {
		l.noteCalm(rule, e)
	}
	short, err := remember(l, about(e, anyCutShort, ""), describeEvery, func() (bool, error) {
		res, err := l.Host.ListCutShort(l.ctx, &api.ListPathsRequest{EventId: e.GetId(), Round: e.GetRound(), States: host.Reported, PageSize: 1})
		return len(res.GetPaths()) > 0 || res.GetNextPageToken() != "", err
	})
	if err != nil || !short {
		return step, err
	}
	x := alert.Extent{Paths: e.GetTally().GetReported()}
	if x.Tracked, err = l.tracked(rule); err != nil {
		return step, err
	}
	if x.Weight, err = l.weight(rule, e); err != nil {
		return step, err
	}
	h, err := l.harm(rule, e, x)
	x.Unreachable, x.UnreachableWeight = h.untold.Unreachable, h.untold.UnreachableWeight
	if alert.Lasted(e, l.now) && !l.state.Stepping(e.GetId(), rule.Name) {
		h.breaks = h.breaks.Silent() // one router refuses every withdrawn prefix, and a day's would add up
	}
	return alert.Step{Event: e, Extent: x, Breaks: h.breaks}, err
}
