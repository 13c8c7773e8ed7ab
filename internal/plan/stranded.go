package plan

import (
	"cmp"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// strandedPath is one that an earlier leader left stored on an event's detour, with the route that it had before.
type strandedPath struct {
	path
	from route.Route
}

// findStranded asks the shard for such paths. However long ago their events were undone, their return is no news.
func (p *Planner) findStranded() map[event.ID][]strandedPath {
	found := map[event.ID][]strandedPath{}
	for _, v := range p.vantages {
		// Rows that cannot be read stop the server. Until then the other paths are worth having.
		_ = p.state.Displaced(v.VantagePoint, func(m shard.Displacement) {
			found[m.By] = append(found[m.By], strandedPath{path{v, m.Dest}, m.From})
		})
		p.pause()
	}
	return found
}

// recallStranded takes up the paths that are still stored on the detour of a round that ended under an earlier leader.
// If the link has failed again their routes are true, and nothing else would show that they are the new round's.
func (e *dossier) recallStranded() {
	by, paths := e, e.p.stranded[e.ID]
	if e.Status.Live() && len(e.Rounds) > 0 {
		by = &dossier{p: e.p, over: true, Event: earlierRound(e.Event, e.Round-1)}
	}
	for _, s := range paths {
		// A tree that was rebuilt during the event has the detour, so the overlay does not show it.
		if a := e.account(s.v); e.Status.Live() && a.shown.Contains(uint32(s.dest)) && !a.traced.Contains(uint32(s.dest)) {
			a.recallPath(s.dest)
		}
		stack := s.v.detours[s.dest]
		i := slices.IndexFunc(stack, func(was former) bool { return was.by.ID == e.ID })
		switch {
		case i >= 0 && stack[i].from.Equal(s.v.stored(s.dest)):
			stack[i].from = s.from // a ledger of format 1 does not have it
		case i < 0 && (by != e || !e.Status.Live()) && !slices.ContainsFunc(stack, func(was former) bool { return was.by.Status.Live() }):
			s.v.detours[s.dest] = append(stack, former{by: by, from: s.from})
		}
	}
}

// recallLessons reads from the ledger which hops an earlier leader saw the event's paths leave and join.
// Most are never traced, so nothing else would show that a later failure lies on their detour.
func (e *dossier) recallLessons() {
	const enough = 32
	l := e.ledger()
	if l == nil || l.Detours.Len() == 0 {
		return
	}
	for way := range l.Detours.Earliest(enough) {
		var c cause.Change
		c.Old, c.New = way.Routes()
		if zones := route.Diff(c.Old, c.New); len(zones) > 0 {
			c.Zone = zones[0]
			e.countLesson(&c)
		}
	}
}

// endRecall puts the routes of each path in the order in which it left them. Live events were taken up first.
func (p *Planner) endRecall() {
	p.recallArchived()
	for _, e := range p.dossiers {
		e.recallUnreported()
	}
	p.stranded = nil
	for _, v := range p.vantages {
		for _, stack := range v.detours {
			slices.SortStableFunc(stack, func(a, b former) int { return cmp.Compare(a.by.Began, b.by.Began) })
		}
	}
}

// forgetEnded lets go of the events that were undone long ago, but not of the paths that have yet to be traced back from them.
func (p *Planner) forgetEnded(now route.Time) {
	old := func(e *dossier) bool { return e.over && now.Sub(e.panel.stirred) > remembered }
	p.ended = slices.DeleteFunc(p.ended, func(e *dossier) bool {
		if !old(e) {
			return false
		}
		for _, v := range p.vantages {
			v.forgetDetours(func(d routeset.Dest, was former) bool {
				_, stranded := v.undone(d)
				return was.by == e && !stranded
			})
		}
		return true
	})
	for _, v := range p.vantages {
		v.forgetDetours(func(d routeset.Dest, was former) bool { return old(was.by) && !v.Routes.Tracked().Contains(uint32(d)) })
	}
}

func (v *vantage) forgetDetours(picked func(routeset.Dest, former) bool) {
	for d, stack := range v.detours {
		if drop := func(was former) bool { return picked(d, was) }; slices.ContainsFunc(stack, drop) {
			v.detours[d] = slices.DeleteFunc(slices.Clone(stack), drop)
		}
	}
	maps.DeleteFunc(v.detours, func(_ routeset.Dest, stack []former) bool { return len(stack) == 0 })
}
