package shard

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Displacement says that an event took a path off a route, and that no trace has found it back.
type Displacement struct {
	Dest routeset.Dest
	By   event.ID
	From route.Route
}

// Displaced visits the moves that have put each path where its last decided change left it, latest first. It goes back
// no further than one that has settled. It reads rows only for the changes of format 1.
func (s *State) Displaced(vp *VantagePoint, visit func(Displacement)) error {
	for d := range routeset.Dests(&vp.courses.paths) {
		for _, m := range slices.Backward(vp.course(d).moves()) {
			if visit(Displacement{d, m.to.event, m.from}); m.to.closed != 0 && !m.to.undone && !m.to.overlaid {
				break
			}
		}
	}
	return s.displaced1(vp, visit)
}

// shift is an event's move of a path from a route, as far as a leg.
type shift struct {
	from route.Route
	to   *leg
}

// moves replays a course, and returns the moves that no trace has found taken back, oldest first.
func (c course) moves() (stack []shift) {
	for i := 1; i < len(c); i++ {
		g := &c[i]
		if g.how == refined {
			continue
		}
		if back := slices.IndexFunc(stack, func(m shift) bool { return alike(m.from, g.route) }); back >= 0 {
			stack = stack[:back]
		} else if g.fate == Undo && g.event == 0 && len(stack) > 0 {
			stack = stack[:len(stack)-1] // something else has changed its way back
		}
		own := slices.IndexFunc(stack, func(m shift) bool { return m.to.event == g.event })
		switch {
		case g.event == 0 && g.how == changed && (g.fate == Undo || g.fate == AwaitsFate):
			// The earlier moves stand. The planner needs them to rule on a change that waits.
		case !g.how.differs() || g.event == 0:
			stack = nil
		case own >= 0:
			stack = append(stack[:own], shift{stack[own].from, g})
		default:
			// It had gone home unseen from the detours of the rounds that ended before.
			from, n := c[i-1].route, len(stack)
			for ; n > 0 && stack[n-1].to.lapsed(g); n-- {
				from = stack[n-1].from
			}
			stack = append(stack[:n], shift{from, g})
		}
	}
	return stack
}

// lapsed reports whether a leg is the detour of a round that was undone before a later leg began, and was not traced in between.
func (g *leg) lapsed(later *leg) bool {
	return (g.stale() || g.overlaid) && g.closed < later.began && g.closed != later.closed
}

// ImportedMove says that another tool found a path off a route, and that no trace of ours has found a further change.
type ImportedMove struct {
	Dest routeset.Dest
	From route.Route
	At   route.Time
}

// ImportedOff returns those since a time that were off a route through a hop, each path's oldest first.
func (v *VantagePoint) ImportedOff(hop route.Addr, since route.Time) (moves []ImportedMove) {
	for d, c := range v.leaving(hop, nil) {
		first := len(moves)
		for i := len(c) - 1; i > 0 && c[i].how != changed && c[i].began >= since; i-- {
			if c[i].how == imported && c[i-1].route.Crosses(hop) {
				moves = slices.Insert(moves, first, ImportedMove{d, c[i-1].route, c[i].began})
			}
		}
	}
	return moves
}

// lastChange returns the index of the last leg up to one that does more than fill in the one before.
func (c course) lastChange(i int) int {
	for i > 0 && c[i].how == refined {
		i--
	}
	return i
}

// displaced1 is Displaced for format 1, which kept no courses. A path that it left on a detour is proven by a round
// that is still open, or else suspected.
func (s *State) displaced1(vp *VantagePoint, visit func(Displacement)) error {
	if s.lastTime1 == 0 && !s.format1 {
		return nil
	}
	upgraded := cmp.Or(s.lastTime1, s.now)
	since, paths := upgraded.Add(-coursesKept), roaring.New()
	for d := range routeset.Dests(roaring.Or(vp.Doubted(), vp.notes.outdated)) {
		if measured, _ := vp.Routes.Times(d); measured.Sub(upgraded) <= coursesKept {
			paths.Add(uint32(d))
		}
	}
	for _, l := range vp.ledgers {
		if l.format1 {
			paths.Or(vp.tracedSince(l.Account(vp).Paths(ledger.Changed), since))
		}
	}
	// That release could leave a path on a detour for days, and give its return to the next event.
	older, undone := []routeset.Dest(nil), map[event.ID]bool{}
	err := s.timelines(vp, vp.withoutCourse(paths), readFrom(since, false), func(d routeset.Dest, line timeline) {
		steps := line.changes()
		if n := len(steps); n > 0 && steps[n-1].Fate == InEvent || n == 0 && s.HasRows1() && vp.Routes.Source(d) == routeset.Probed {
			older = append(older, d)
		}
	})
	return cmp.Or(err, s.timelines(vp, older, reading{}, func(d routeset.Dest, line timeline) {
		steps := line.changes()
		i := len(steps) - 1
		if i < 0 || steps[i].Fate != InEvent {
			return
		}
		last := steps[i]
		for i > 0 && steps[i-1].Fate == InEvent && steps[i-1].Event == last.Event && steps[i-1].Trace.Route.Stop.Broken() {
			i--
		}
		if i == 0 || !s.returnsFrom(steps[i-1], last, undone) {
			visit(Displacement{d, last.Event, steps[i].Previous.Route})
		}
	}))
}

// returnsFrom reports whether a step takes back the move of another event, which was undone. It notes in undone what it has looked up.
func (s *State) returnsFrom(move, step Step, undone map[event.ID]bool) bool {
	if move.Fate != InEvent || move.Event == step.Event || len(route.Diff(move.Previous.Route, step.Trace.Route)) > 0 {
		return false
	}
	if _, known := undone[move.Event]; !known {
		l, _ := s.Summary(move.Event, 0) // rows that cannot be read stop the server
		undone[move.Event] = l != nil && l.ClosedAs == event.Undone
	}
	return undone[move.Event]
}

// Unexplained returns the changes in (since, until] that are their paths' last, and that triage found no event for, or has yet to.
func (s *State) Unexplained(vp *VantagePoint, since, until route.Time) []*Change {
	return s.lastChanges(vp, since, until, func(g leg) bool { return g.fate == NotSpreading })
}

// LastMoves is Unexplained, with the changes that events have taken too.
func (s *State) LastMoves(vp *VantagePoint, since, until route.Time) []*Change {
	return s.lastChanges(vp, since, until, func(g leg) bool { return g.fate == NotSpreading || g.fate == InEvent })
}

func (s *State) lastChanges(vp *VantagePoint, since, until route.Time, wanted func(leg) bool) (changes []*Change) {
	for d := range routeset.Dests(&vp.courses.paths) {
		if measured, _ := vp.Routes.Times(d); measured <= since {
			continue
		}
		c := vp.course(d)
		i := c.lastChange(len(c) - 1)
		if i == 0 || c[i].began <= since || c[i].began > until {
			continue
		}
		key := ChangeKey{vp.Name, d, c[i].began}
		if w := s.undecided.byKey[key]; w != nil {
			changes = append(changes, w.Change)
		} else if wanted(c[i]) {
			changes = append(changes, &Change{Key: key, Old: c[i-1].route, New: c[i].route})
		}
	}
	return changes
}
