package shard

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// historicPaths is EventPaths for a round that format 1 opened. Nothing was fixed then, so its routes are read from the history,
// by the rules of that format's release.
func (s *State) historicPaths(view EventView, vp *VantagePoint, dests []routeset.Dest, visit func(EventPath)) error {
	guesser, err := s.oldPredictor(view, vp, dests)
	if err != nil {
		return err
	}
	e := view.Event
	err = s.timelines(vp, dests, readFrom(e.FirstSeen.Add(-event.SettleAfter), view.Details).asOf(view.Ledger), func(d routeset.Dest, line timeline) {
		p := EventPath{Dest: d, State: guesser.own.account.State(d)}
		old, later := line.split(view, p.State.Reported())
		unchecked := guesser.doubt(vp, d).At < e.Began.Add(-EarlySighting)
		if old != nil && p.State == ledger.Changed && unchecked && !known(later.movedTo(e, old.Route, old.Route)) {
			old, later = line.leftLead(e, len(line)-len(later), old)
		}
		if old != nil {
			causes, own := guesser.reporting(d)
			if p.Old = guesser.predict(d, causes, own, old.Trace); p.Old.Evidence == NotKnown {
				p.Old = Served{Trace: old.Trace, Evidence: Measured}
			}
			switch next := later.movedTo(e, old.Route, p.Old.Route); {
			case !p.State.Reported():
			case known(next):
				p.New = mended(next, p.Old.Route, guesser.own.book())
			default:
				p.New = guesser.predict(d, causes[own:], 1, route.Trace{Route: p.Old.Route})
			}
		}
		visit(p)
	})
	return cmp.Or(err, guesser.err)
}

// split returns the route before an event, or nil, and the points after it.
func (t timeline) split(view EventView, reported bool) (*point, timeline) {
	e, n := view.Event, 0
	for n < len(t) && t[n].At < e.Began {
		n++
	}
	// The event's own changes may have been traced just before it began, or in an earlier round with no trace since.
	for i := n - 1; i > 0 && e.FirstSeen.Sub(t[i].At) <= EarlySighting; i-- {
		// Triage may have ruled on one before there was an event to give it to.
		if t[i].fate == InEvent && t[i].event == e.ID || t[i].fate == NotSpreading && reported {
			n = i
		} else if t[i].fate != NoFate {
			break
		}
	}
	last := t[:n].lastRuled()
	if reported && last > 0 && e.FirstSeen.Sub(t[last].At) <= event.SettleAfter && view.outlived(t[last-1].Route, t[last]) {
		n = last
	}
	return t[:n].at(e.Began), t[n:]
}

// lastRuled returns the index of the last change, or less than one if there is none.
func (t timeline) lastRuled() int {
	last := len(t) - 1
	for last > 0 && t[last].fate == NoFate {
		last--
	}
	return last
}

// leftLead splits before the last change of t[:n], if that left one of the event's leads. It is for a path that a
// probe showed to have changed, though nothing since the event began differs from old: that change is what it showed.
func (t timeline) leftLead(e *event.Event, n int, old *point) (*point, timeline) {
	last := t[:n].lastRuled()
	if last > 0 && !t.returnsAt(last) && slices.ContainsFunc(e.Leads, func(l event.Lead) bool {
		return !l.Hole && t[last-1].Route.Crosses(l.Hop) && !t[last].Route.Crosses(l.Hop)
	}) {
		return t[:last].at(e.Began), t[last:]
	}
	return old, t[n:]
}

// returnsAt reports whether a change took the path back. A return from a return is a flap's next move, whatever triage ruled.
func (t timeline) returnsAt(i int) bool {
	return t[i].fate == Undo && (i == 0 || !t.returnsAt(t[:i].lastRuled()))
}

// outlived reports whether a path's last change before the event cannot have led to the route that the event moved it from:
// it was the event's own cause at work, or that of another which was undone first and not traced since.
func (view EventView) outlived(prev route.Route, next point) bool {
	if next.fate == InEvent && next.event != view.Event.ID {
		if o := view.Lookup(next.event); o != nil && (o.Status == event.Undone || len(o.Rounds) > 0) && asReleased(o).Closed <= view.Event.Began {
			return true
		}
	}
	return slices.ContainsFunc(view.Event.Causes, func(cause []event.Mark) bool {
		return slices.ContainsFunc(cause, func(m event.Mark) bool {
			return m.Hop.Answers() && prev.Crosses(m.Hop) != m.Joined && next.Route.Crosses(m.Hop) == m.Joined
		})
	})
}

// movedTo returns the last route in t that the event can have caused: the earlier ones may be routers still converging.
func (t timeline) movedTo(e *event.Event, traced, old route.Route) (found route.Trace) {
	for _, p := range t {
		taken := known(found) && p.fate == InEvent && p.event > e.ID
		if taken || e.Closed != 0 && p.At > e.Closed {
			break
		}
		if p.kind != asideRow && len(diff1(old, p.Route)) > 0 && len(diff1(traced, p.Route)) > 0 {
			found = p.Trace
		}
	}
	return found
}
