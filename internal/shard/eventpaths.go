package shard

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// EarlySighting is how long before an event's first reported sign a shard may have traced one of its changes.
const EarlySighting = 30 * time.Second

// Evidence says how a route is known.
type Evidence uint8

const (
	// NotKnown means that there is no route to give.
	NotKnown Evidence = iota
	// Measured routes were traced on that very path.
	Measured
	// Predicted routes are put together from other paths' detours.
	Predicted
)

// Served is a route with its evidence. A predicted one has no time and no details.
type Served struct {
	route.Trace
	Evidence Evidence
	// CheckedTTL is the TTL of a predicted route that a probe on this path bore out, or zero.
	CheckedTTL int
}

// EventPath is one path of an event. Only a reported path has a New route.
type EventPath struct {
	Dest     routeset.Dest
	State    ledger.State
	Old, New Served
}

// EventView is an event with a shard's ledger of it.
type EventView struct {
	Event  *event.Event
	Ledger *EventLedger
	// Lookup finds other events, since an earlier one may have moved a path first. It may return nil.
	Lookup func(event.ID) *event.Event
	// Details asks for the details of measured routes, which takes longer.
	Details bool
}

// EventPaths visits paths of an event, which must be in order, with their old and new routes.
func (s *State) EventPaths(view EventView, vp *VantagePoint, dests []routeset.Dest, visit func(EventPath)) error {
	e, own := view.Event, cause{view.Event, view.Ledger, view.Ledger.Account(vp)}
	asked := routeset.Bitmap(dests)
	var others []*EventLedger
	for l := range vp.ledgersOf(dests...) {
		if l.ID != e.ID && l.Account(vp).ReportsAny(asked) {
			others = append(others, l)
		}
	}
	all := append(causes(vp, others, view.Lookup), own)
	slices.SortStableFunc(all, byBeginning)
	var reporting []cause
	return s.timelines(vp, dests, view.reading(), func(d routeset.Dest, line timeline) {
		p := EventPath{Dest: d, State: own.account.State(d)}
		old, later := line.split(view, p.State.Reported())
		if old != nil && p.State == ledger.Changed {
			if doubt, _ := vp.Doubt(d); doubt.At < e.Began.Add(-EarlySighting) && later.movedTo(e, old.Route, old.Route).Evidence == NotKnown {
				old, later = line.leftLead(e, len(line)-len(later), old)
			}
		}
		if old != nil {
			reporting = reporting[:0]
			for _, c := range all {
				if c == own || c.account.State(d).Reported() {
					reporting = append(reporting, c)
				}
			}
			i := slices.Index(reporting, own)
			if p.Old = s.predict(vp, d, reporting, i, old.Trace); p.Old.Evidence == NotKnown {
				p.Old = Served{Trace: old.Trace, Evidence: Measured}
			}
			if p.State.Reported() {
				if p.New = later.movedTo(e, old.Route, p.Old.Route); p.New.Evidence == NotKnown {
					p.New = s.predict(vp, d, reporting[i:], 1, route.Trace{Route: p.Old.Route})
				} else {
					p.New = mended(p.New, p.Old.Route, view.Ledger.Detours)
				}
			}
		}
		visit(p)
	})
}

// RouteBefore returns the measured route that a path's old one would be taken from, if the event reported it.
func (s *State) RouteBefore(view EventView, vp *VantagePoint, d routeset.Dest) (r route.Route, err error) {
	err = s.timelines(vp, []routeset.Dest{d}, view.reading(), func(_ routeset.Dest, line timeline) {
		if old, _ := line.split(view, true); old != nil {
			r = old.Route
		}
	})
	return r, err
}

func (view EventView) reading() reading {
	return readFrom(view.Event.FirstSeen.Add(-event.SettleAfter), view.Details)
}

// mended returns a measured route or, if it lacks hops that other paths' traces heard, a prediction that has them.
func mended(measured Served, old route.Route, detours *detour.Book) Served {
	r := measured.Route
	if r.Stop == route.Dark {
		if guess, ok := detours.Predict(old, 0, route.Silent, nil); ok && guess.Stop == route.Dark && len(guess.Hops) > len(r.Hops) {
			r = guess
		}
	}
	if r.Crosses(route.Silent) {
		r = detours.Mend(r.Clone(), 0, len(r.Hops))
	}
	if r.Equal(measured.Route) {
		return measured
	}
	return Served{Trace: route.Trace{Route: r}, Evidence: Predicted}
}

// Prediction returns the route that open events put a path on, if they report it and it has not been traced since.
func (s *State) Prediction(vp *VantagePoint, d routeset.Dest, lookup func(event.ID) *event.Event) Served {
	reporting, held := causes(vp, vp.reporting(d), lookup), currentOf(vp, d)
	if held == nil {
		return Served{}
	}
	slices.SortStableFunc(reporting, byBeginning)
	return s.predict(vp, d, reporting, len(reporting), held.Trace)
}

// otherRoutes visits the routes to d from the first few of the shard's other vantage points. Each is good until the next.
// It leaves out those measured since a time, which a later event may have moved.
func (s *State) otherRoutes(vp *VantagePoint, d routeset.Dest, since route.Time) iter.Seq[route.Route] {
	return func(yield func(route.Route) bool) {
		wants := make([]routeset.Want, 0, warmAtOnce)
		for _, other := range s.vps {
			if measured, _ := other.Routes.Times(d); other != vp && measured != 0 && measured < since && len(wants) < warmAtOnce {
				wants = append(wants, routeset.Want{Set: other.Routes, Dest: d})
			}
		}
		routeset.Routes(wants, yield)
	}
}

// cause is an event that may have moved a vantage point's paths.
type cause struct {
	event   *event.Event
	ledger  *EventLedger
	account *ledger.Account
}

func causes(vp *VantagePoint, ledgers []*EventLedger, lookup func(event.ID) *event.Event) (all []cause) {
	for _, l := range ledgers {
		if e := lookup(l.ID); e != nil {
			all = append(all, cause{e, l, l.Account(vp)})
		}
	}
	return all
}

func byBeginning(a, b cause) int { return cmp.Compare(a.event.Began, b.event.Began) }

// predict takes a trace through the detours of the first n events that report its path, leaving out those that
// began before it. The path's doubt bears on the event during which it arose, until the next one began.
func (s *State) predict(vp *VantagePoint, d routeset.Dest, reporting []cause, n int, from route.Trace) (guess Served) {
	doubt, _ := vp.Doubt(d)
	for i, c := range reporting[:n] {
		if c.event.Began <= from.At {
			continue
		}
		probed := doubt
		if doubt.At < c.event.Began.Add(-EarlySighting) || c.event.Closed != 0 && doubt.At >= c.event.Closed ||
			i+1 < len(reporting) && doubt.At >= reporting[i+1].event.Began {
			probed = Doubt{}
		}
		if doubt.At < c.event.Began && from.Route.Expect(doubt.TTL) == doubt.Hop {
			probed = Doubt{} // it met the detour of an earlier event
		}
		others := s.otherRoutes(vp, d, c.event.Began)
		r, ok := c.ledger.Detours.Predict(from.Route, probed.TTL, probed.Hop, others)
		if !ok && i+1 < len(reporting) {
			probed = Doubt{} // it met the next event, before that was first seen
			r, ok = c.ledger.Detours.Predict(from.Route, 0, route.Silent, others)
		}
		if ok {
			from.Route, guess = r, Served{Trace: route.Trace{Route: r}, Evidence: Predicted, CheckedTTL: probed.TTL}
		}
	}
	return guess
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
		if o := view.Lookup(next.event); o != nil && o.Status == event.Undone && o.Closed <= view.Event.Began {
			return true
		}
	}
	return slices.ContainsFunc(view.Event.Causes, func(cause event.Marks) bool {
		return slices.ContainsFunc(cause, func(m event.Mark) bool {
			return m.Hop.Answers() && prev.Crosses(m.Hop) != m.Joined && next.Route.Crosses(m.Hop) == m.Joined
		})
	})
}

// movedTo returns the last route in t that the event can have caused: the earlier ones may be routers still converging.
func (t timeline) movedTo(e *event.Event, traced, old route.Route) (found Served) {
	for _, p := range t {
		taken := found.Evidence != NotKnown && p.fate == InEvent && p.event > e.ID
		if taken || e.Closed != 0 && p.At > e.Closed {
			break
		}
		if p.kind != asideRow && len(route.Diff(old, p.Route)) > 0 && len(route.Diff(traced, p.Route)) > 0 {
			found = Served{Trace: p.Trace, Evidence: Measured}
		}
	}
	return found
}
