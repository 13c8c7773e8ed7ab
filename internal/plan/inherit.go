package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// This file works out again what an earlier leader knew and had not put in the ledger.

// lastChange returns the latest step in which a path's route changed.
func lastChange(steps []shard.Step) (shard.Step, bool) {
	for _, step := range slices.Backward(steps) {
		if len(step.Zones) > 0 {
			return step, true
		}
	}
	return shard.Step{}, false
}

// endOf returns how the shard's ledger of an event was closed, or Open.
func (p *Planner) endOf(id event.ID) event.Status {
	if l, err := p.state.Summary(id); err == nil && l != nil && l.Closed {
		return l.ClosedAs
	}
	return event.Open
}

// recallRestoring finds the earlier routes of the paths that were last traced on the detour of an undone event.
func (p *Planner) recallRestoring(v *vantage) {
	ends := map[event.ID]event.Status{}
	// If the history cannot be read, those paths are still traced, as chores.
	_ = p.state.Histories(v.VantagePoint, slices.Collect(routeset.Dests(v.Outdated())), func(d routeset.Dest, steps []shard.Step) {
		step, ok := lastChange(steps)
		if !ok || step.Fate != shard.InEvent {
			return
		}
		if ends[step.Event] == 0 {
			ends[step.Event] = p.endOf(step.Event)
		}
		if ends[step.Event] != event.Settled {
			v.restoring[d] = step.Previous.Route.Clone()
		}
	})
}

// movedEarlier reports whether the history has a path on its present route before the event. Something else moved it then,
// however like the event's own its change looks.
func (s *search) movedEarlier(d routeset.Dest) bool {
	p := s.q.p
	view := shard.EventView{Event: s.q.event, Lookup: func(id event.ID) *event.Event {
		if q := p.inquiries.byID[id]; q != nil {
			return q.event
		}
		return nil
	}}
	old, err := p.state.RouteBefore(view, s.v.VantagePoint, d)
	stored, _ := s.v.Routes.Route(d, nil)
	p.work += 500
	return err == nil && len(route.Diff(old, stored)) == 0 && len(old.Hops) > 0
}

// leftByEvent reports whether the path's stored route is still the one that the event moved it to.
func (s *search) leftByEvent(d routeset.Dest) bool {
	if !s.v.Routes.Overlay().Contains(uint32(d)) {
		return false
	}
	steps, _ := s.q.p.state.History(s.v.VantagePoint, d)
	step, ok := lastChange(steps)
	return ok && step.Fate == shard.InEvent && step.Event == s.q.event.ID && step.Trace.At >= s.q.event.Began
}
