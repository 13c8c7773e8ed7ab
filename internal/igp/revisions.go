package igp

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// revisions returns those of an event's next round. The oldest go once they outgrow the bound on crossings.
func revisions(e *event.Event, next route.Crossings) []event.Revision {
	all, was := slices.Clone(e.Loss.Revisions), e.Loss.Crossings
	changed := slices.DeleteFunc(slices.Clone(was), func(c route.Crossing) bool { return next.Share(c.Step) == c.Share })
	for _, c := range next {
		if was.Share(c.Step) == 0 {
			changed = append(changed, route.Crossing{Step: c.Step})
		}
	}
	if len(changed) > 0 {
		all = append(all, event.Revision{Round: e.Round, Was: changed})
	}
	for i, size := len(all)-1, 0; i >= 0; i-- {
		if size += len(all[i].Was); size > mostCrossings {
			return all[i+1:]
		}
	}
	return all
}

// crossingsOf returns the steps that a round had.
func crossingsOf(l *event.Loss, round int) route.Crossings {
	all := l.Crossings
	for _, r := range slices.Backward(l.Revisions) {
		if r.Round >= round {
			revised := map[route.Step]bool{}
			for _, c := range r.Was {
				revised[c.Step] = true
			}
			all = append(slices.DeleteFunc(slices.Clone(all), func(c route.Crossing) bool { return revised[c.Step] }), r.Was...)
			all = slices.DeleteFunc(all, func(c route.Crossing) bool { return c.Share == 0 }).Sorted()
		}
	}
	return all
}
