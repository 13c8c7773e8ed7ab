package eval

import (
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/scenario"
)

// Only cuts a scenario down to some of its events, and those that they are near. It takes out the time in which
// none of them is going on, so the result is a scenario of its own, with other scores.
func Only(s scenario.Scenario, ids []string) (scenario.Scenario, error) {
	const before, after = 20 * time.Second, 45 * time.Second
	wanted := map[string]bool{}
	for _, id := range ids {
		if !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.ID == id }) {
			return s, fmt.Errorf("scenario %s has no event %q", s.Name, id)
		}
		wanted[id] = true
	}
	var kept []*scenario.Event
	s.Events = slices.Clone(s.Events)
	for i, e := range slices.Backward(s.Events) {
		if wanted[e.ID] {
			wanted[e.Near] = true
			kept = append(kept, &s.Events[i])
		}
	}
	slices.SortStableFunc(kept, func(a, b *scenario.Event) int { return int(a.At - b.At) })
	var cut, end time.Duration
	for _, e := range kept {
		cut += max(e.At-cut-end-before, 0)
		e.At -= cut
		end = max(end, e.At+time.Duration(e.Repeat-1)*e.Every+e.UndoAfter+e.Converge+after)
	}
	s.Duration = min(s.Duration-cut, end)
	s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return !wanted[e.ID] })
	return s, nil
}
