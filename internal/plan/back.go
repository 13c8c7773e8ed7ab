package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// goesBack reports whether a change takes a path back to a route that it left lately, and which event had moved it.
// Such a change is no news, unless the route that it leaves was itself a way back.
func (p *Planner) goesBack(ch *change) (event.ID, bool) {
	if ch.imported {
		return 0, false
	}
	steps, err := p.state.History(ch.v.VantagePoint, ch.key.Dest)
	if err != nil {
		return 0, false
	}
	for _, step := range slices.Backward(steps) {
		switch {
		case step.Trace.At >= ch.key.At || len(step.Zones) == 0:
		case step.Fate == shard.Undo || step.Fate == shard.Correction || step.Fate == shard.NoFate || ch.key.At.Sub(step.Trace.At) > event.SettleAfter:
			return 0, false
		case p.same(step.Previous.Route, ch.new):
			return step.Event, true
		}
	}
	return 0, false
}

// judgeReturn handles a change that undoes an earlier one.
func (p *Planner) judgeReturn(now route.Time, ch *change) bool {
	id, ok := p.goesBack(ch)
	if !ok {
		return false
	}
	if q := p.inquiries.resolve(id); q != nil {
		q.returned(now, ch)
	} else {
		ch.placed = true
		p.fate(ch.key, shard.Undo, id)
	}
	return true
}
