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

// scorePlace judges, poll by poll, the cause of the round that reports most paths. Once none reports any, the last one that did is judged.
func (s *Scorer) scorePlace(o *occurrence, e *EventScore) {
	growth := make([]map[*round]int, len(s.polls))
	for vp := range s.vps {
		for _, st := range s.vps[vp].steps {
			if st.round.credit.to != o {
				continue
			}
			if growth[st.at] == nil {
				growth[st.at] = map[*round]int{}
			}
			growth[st.at][st.round] += size(st.reported.on) - size(st.reported.off)
		}
	}
	var largest *round
	paths, checkpoint := map[*round]int{}, s.pollsUntil(o.checkpoint)-1
	for at := range poll(len(s.polls)) {
		for r, n := range growth[at] {
			paths[r] += n
		}
		for _, r := range o.rounds {
			if paths[r] > paths[largest] {
				largest = r
			}
		}
		if largest == nil {
			continue
		}
		c := largest.asOf(at).Cause
		if at == checkpoint {
			e.Placed = paths[largest] > 0 && placed(o.Fault, c)
		}
		if s.polls[at] >= o.Converged()+placingTime {
			e.Misplaced, e.WrongBorder = e.Misplaced || misplaced(o.Fault, c), e.WrongBorder || wrongBorder(o.Fault, c)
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
	case len(f.Links) > 1:
		return false
	case len(c.Ends) == 2:
		a, b := f.Routers[c.Ends[0]], f.Routers[c.Ends[1]]
		return slices.Contains(f.Links, [2]int{a, b}) || slices.Contains(f.Links, [2]int{b, a})
	}
	return len(c.Ends) == 1 && slices.Contains(f.Ports, c.Ends[0])
}
