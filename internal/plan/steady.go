package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
)

// A move onto a link that an event has emptied, or off its detour, looks like a return. But only a path that the event had moved can return.

// steady returns since when a change's path had been on its old route, by no event's doing.
func (p *Planner) steady(c *change) cause.Steady {
	if !c.plain {
		return 0
	}
	return cause.Steady(p.state.SteadySince(c.v.VantagePoint, c.stored))
}

// reportedLately reports whether an event, live or lately undone, may have had a path on a route that was never traced.
func (p *Planner) reportedLately(o path) bool {
	return o.v.claimed(o.dest) > 0 || slices.ContainsFunc(p.ended, func(e *dossier) bool {
		untraced := e.leftovers.untraced[o.v]
		return untraced != nil && untraced.Contains(uint32(o.dest))
	})
}
