package score

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// placingTime is how long after an event has converged its cause may still be wrong.
const placingTime = 10 * time.Second

// scorePlace judges the causes that clients were told for an occurrence's largest round.
func (s *Scorer) scorePlace(o *occurrence, largest *round, e *EventScore) {
	if at := s.pollsUntil(o.checkpoint) - 1; largest.told[0].at <= at {
		e.Placed = placed(o.Fault, largest.asOf(at).Cause)
	}
	from := s.pollsUntil(o.Converged() + placingTime - 1)
	for i, t := range largest.told {
		until := poll(len(s.polls))
		if i+1 < len(largest.told) {
			until = largest.told[i+1].at
		}
		if until > from {
			e.Misplaced = e.Misplaced || misplaced(o.Fault, t.Cause)
			e.WrongBorder = e.WrongBorder || wrongBorder(o.Fault, t.Cause)
		}
	}
}

func misplaced(f network.Fault, c event.Cause) bool {
	return c.Sure && len(f.Routers) > 0 && slices.ContainsFunc(c.Ends, func(end route.Addr) bool {
		_, ok := f.Routers[end]
		return !ok
	})
}

func namesBorder(f network.Fault, c event.Cause) bool {
	return c.Kind == event.BorderCause && len(f.Border) > 0 && slices.Equal(slices.Sorted(slices.Values(c.ASes)), f.Border)
}

func wrongBorder(f network.Fault, c event.Cause) bool {
	return c.Sure && len(f.Routers) > 0 && c.Kind == event.BorderCause && !namesBorder(f, c)
}

// placed takes a link to be named by both its routers, or by an address on the link itself, which no other link has.
func placed(f network.Fault, c event.Cause) bool {
	switch {
	case !c.Sure || len(f.Routers) == 0 || misplaced(f, c) || wrongBorder(f, c):
		return false
	case f.Whole && namesBorder(f, c):
		return true
	case c.Kind == event.RouterCause:
		return len(f.Links) == 0 && len(c.Ends) > 0
	case len(c.Ends) == 2:
		a, b := f.Routers[c.Ends[0]], f.Routers[c.Ends[1]]
		return slices.Contains(f.Links, [2]int{a, b}) || slices.Contains(f.Links, [2]int{b, a})
	}
	return len(c.Ends) == 1 && slices.Contains(f.Ports, c.Ends[0])
}
