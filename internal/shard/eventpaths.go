package shard

import (
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// earlySighting is how long before an event's first reported sign a shard may have traced one of its changes.
const earlySighting = 30 * time.Second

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
	e, acc := view.Event, view.Ledger.Account(vp)
	var earlier []cause
	for _, l := range vp.ledgers {
		if other := view.Lookup(l.ID); other != nil && other.Began < e.Began && l.ID != e.ID {
			earlier = append(earlier, cause{other, l})
		}
	}
	how := reading{since: e.Began.Add(-earlySighting), onlyTraced: true}
	if view.Details {
		how = reading{details: true}
	}
	return s.timelines(vp, dests, how, func(d routeset.Dest, line timeline) {
		p := EventPath{Dest: d, State: acc.State(d)}
		old, later := line.split(e)
		if old == nil {
			visit(p)
			return
		}
		p.Old = Served{Trace: old.Trace, Evidence: Measured}
		doubt, _ := vp.Doubt(d)
		for _, c := range earlier {
			if guess := c.predict(vp, d, p.Old.Route, old.At, doubt, e.Began); guess.Evidence != NotKnown {
				p.Old = guess
			}
		}
		if p.State.Reported() {
			if p.New = later.movedTo(e, old.Route, p.Old.Route); p.New.Evidence == NotKnown {
				p.New = cause{e, view.Ledger}.predict(vp, d, p.Old.Route, 0, doubt, e.Closed)
			}
		}
		visit(p)
	})
}

// Prediction returns the route that open events put a path on, if they report it and it has not been traced since.
func (s *State) Prediction(vp *VantagePoint, d routeset.Dest, lookup func(event.ID) *event.Event) (best Served) {
	ids := vp.Reporting(d)
	held := currentOf(vp, d)
	if held == nil || len(ids) == 0 {
		return best
	}
	doubt, _ := vp.Doubt(d)
	from := held.Route
	for i, id := range ids {
		e, until := lookup(id), route.Time(0)
		if e == nil {
			continue
		}
		if i+1 < len(ids) && lookup(ids[i+1]) != nil {
			until = lookup(ids[i+1]).Began
		}
		if guess := (cause{e, s.Event(id)}).predict(vp, d, from, held.At, doubt, until); guess.Evidence != NotKnown {
			best, from = guess, guess.Route
		}
	}
	return best
}

type cause struct {
	event  *event.Event
	ledger *EventLedger
}

// predict returns where the event took a path from a route that was traced before it began.
// The doubt counts only if it arose between then and until, which is zero for no limit.
func (c cause) predict(vp *VantagePoint, d routeset.Dest, from route.Route, traced route.Time, doubt Doubt, until route.Time) Served {
	if traced >= c.event.Began || !c.ledger.Account(vp).State(d).Reported() {
		return Served{}
	}
	if doubt.At < c.event.Began.Add(-earlySighting) || until != 0 && doubt.At >= until || doubt.Hop == from.Expect(doubt.TTL) {
		doubt = Doubt{}
	}
	r, ok := c.ledger.Detours.Predict(from, doubt.TTL, doubt.Hop)
	if !ok {
		return Served{}
	}
	return Served{Trace: route.Trace{Route: r}, Evidence: Predicted, CheckedTTL: doubt.TTL}
}

// split returns the route before an event, or nil, and the points after it.
func (t timeline) split(e *event.Event) (*point, timeline) {
	n := 0
	for n < len(t) && t[n].At < e.Began {
		n++
	}
	// The event's own changes may have been traced just before it began.
	for i := n - 1; i > 0 && e.Began.Sub(t[i].At) <= earlySighting; i-- {
		if t[i].fate == InEvent && t[i].event == e.ID {
			n = i
		} else if t[i].fate != NoFate {
			break
		}
	}
	return t[:n].at(e.Began), t[n:]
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
