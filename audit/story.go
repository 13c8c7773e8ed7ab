package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// tell prints all that a record holds of one path, in order of time. Reads are left out while they say the same.
func (r *record) tell(w io.Writer, p path) {
	var lines []string
	say := func(at moment, format string, args ...any) {
		lines = append(lines, clock(at)+" "+fmt.Sprintf(format, args...))
	}
	said := map[string]string{}
	news := func(at moment, subject, format string, args ...any) {
		if text := fmt.Sprintf(format, args...); said[subject] != text {
			said[subject] = text
			say(at, "%s: %s", subject, text)
		}
	}
	for _, x := range r.History[p] {
		say(x.At, "history: %v, event %d, mixed: %t, %v", x.Fate, x.Event, x.Mixed, x)
	}
	for _, x := range r.Results {
		if x.Path == p && x.Trace {
			say(x.Route.At, "  trace, saved at %s: %v", clock(x.Acked), x.Route)
		} else if x.Path == p {
			say(x.Route.At, "  probe, saved at %s: %s at TTL %d", clock(x.Acked), x.Hop, x.TTL)
		}
	}
	for _, x := range r.Routes {
		if x.Path == p {
			news(x.Call.Start, "read", "current: %t, the route of %s, predicted %v", x.Current, clock(x.Route.At), x.Predicted)
		}
	}
	for _, e := range r.Events {
		if state := statesOf(e.Members)[p]; state != 0 {
			news(e.Call.Start, fmt.Sprint("event ", e.ID, ", round ", e.Round), "%v, from %s to %s", state, clock(e.Began), clock(e.Closed))
		}
	}
	for _, x := range r.Rounds {
		if e, listed := x.Paths[p]; listed {
			news(x.Call.Start, fmt.Sprint("routes in event ", x.ID, ", round ", x.Round), "%v", e)
		}
	}
	slices.Sort(lines)
	fmt.Fprintln(w, strings.Join(lines, "\n"))
}

// String puts the hops that were not measured in brackets.
func (r row) String() string {
	hops := slices.Clone(r.Hops)
	for i := range hops {
		if !r.measured(i + 1) {
			hops[i] = "(" + hops[i] + ")"
		}
	}
	return strings.Join(hops, " ")
}
