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

// Displaced visits the paths whose last decided change an event made. If that was undone, it also visits the moves of the
// closed rounds that led up to it. It reads rows only for the changes of format 1.
func (s *State) Displaced(vp *VantagePoint, visit func(Displacement)) error {
	for d := range routeset.Dests(&vp.courses.paths) {
		c := vp.course(d)
		decided := c.lastChange(len(c) - 1)
		for decided > 0 && c[decided].fate == AwaitsFate {
			decided = c.lastChange(decided - 1)
		}
		for i, first := decided, true; i > 0 && c[i].how.differs() && c[i].event != 0 && (first || c[i].closed != 0); first = false {
			last := c[i]
			if last.fate == Undo { // it came back to the round's detour from later events
				i = 1 + slices.IndexFunc(c[1:], func(g leg) bool { return g.event == last.event && g.closed == last.closed })
			}
			// The routes between are routers converging.
			for j := c.lastChange(i - 1); j > 0 && c[j].event == last.event && c[j].closed == last.closed; j = c.lastChange(i - 1) {
				i = j
			}
			// It had gone home unseen from the detours of the rounds that ended before.
			for began := c[i].began; i > 1 && (c[i-1].stale() || c[i-1].overlaid) && c[i-1].closed < began && c[i-1].closed != last.closed; {
				i--
			}
			if first && !c[i-1].overlaid && c[c.lastChange(len(c)-1)].fate == AwaitsFate && len(route.Diff(c[i-1].route, c[len(c)-1].route)) == 0 {
				break // it is back
			}
			if visit(Displacement{d, last.event, c[i-1].route}); first && !last.undone {
				break
			}
			i = c.lastChange(i - 1)
		}
	}
	return s.displaced1(vp, visit)
}

// ImportedMove says that another tool found a path off a route, and that no trace of ours has found a further change.
type ImportedMove struct {
	Dest routeset.Dest
	From route.Route
	At   route.Time
}

// ImportedOff returns those since a time that were off a route through a hop, each path's oldest first. One may come twice.
func (v *VantagePoint) ImportedOff(hop route.Addr, since route.Time) (moves []ImportedMove) {
	for _, d := range v.changeIndex.find(nil, hop) {
		c, first := v.course(d), len(moves)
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
