package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Format 1 kept no courses, so a path that it left stored on an undone detour seems to begin the event's next round there.

// earlierMove is a path's route before an event's move, and after it.
type earlierMove struct{ from, detour route.Route }

// earlierMoves1 reads from the history how format 1 saw the event move some paths.
func (s *State) earlierMoves1(view EventView, vp *VantagePoint, dests []routeset.Dest) (map[routeset.Dest]earlierMove, error) {
	if view.Ledger.Round == 1 || s.lastTime1 == 0 || view.Event == nil || view.Event.FirstSeen > s.lastTime1 {
		return nil, nil
	}
	moves := map[routeset.Dest]earlierMove{}
	return moves, s.timelines(vp, dests, reading{}.asOf(view.Ledger), func(d routeset.Dest, line timeline) {
		steps := slices.DeleteFunc(line.changes(), func(step Step) bool {
			return step.Fate != InEvent || step.Event != view.Ledger.ID || step.Trace.At > s.lastTime1
		})
		if len(steps) > 0 {
			moves[d] = earlierMove{steps[0].Previous.Route, steps[len(steps)-1].Trace.Route}
		}
	})
}

// mend predicts the route before the detour, if that is what a move has as its old route.
func (e earlierMove) mend(m move) move {
	if len(e.from.Hops) > 0 && alike(m.old.Route, e.detour) {
		m.old = route.Trace{Route: e.from}
	}
	return m
}
