package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestARoundDoesNotServeAnEarlierOnesBlackHole(t *testing.T) {
	dark := reached("A B")
	dark.Stop = route.Dark
	m := move{state: ledger.InferredChanged, old: route.Trace{Route: reached("A B C x"), At: second(1)}, next: route.Trace{Route: dark}}
	if p := m.serve(&VantagePoint{}, 0, &detour.Book{}); p.New.Evidence != NotKnown {
		t.Errorf("before any trace of the round, it serves %v", p.New.Route)
	}
	if p := m.serve(&VantagePoint{}, 0, bookOf(detourOf("A B C y", "A E C y"))); !p.New.Route.Equal(reached("A E C x")) {
		t.Errorf("after a trace that got through, it serves %v", p.New.Route)
	}
}

func TestAHoleInAnOldRouteIsFilledAndLabelled(t *testing.T) {
	old := reached("A B C D x")
	old.Hops[2] = route.Silent
	m := move{state: ledger.InferredChanged, old: route.Trace{Route: old, At: second(1)}}
	p := m.serve(&VantagePoint{}, 0, bookOf(detourOf("A B C D y", "A E C D y")))
	if p.Old.Evidence != Predicted || !p.Old.Route.Equal(reached("A B C D x")) || !p.New.Route.Equal(reached("A E C D x")) {
		t.Errorf("it serves %v and %v", p.Old, p.New)
	}
}

func TestAChangedPathsOldRouteKeepsItsHole(t *testing.T) {
	old := reached("A B C D x")
	old.Hops[2] = route.Silent
	m := move{state: ledger.Changed, old: route.Trace{Route: old, At: second(1)}}
	p := m.serve(&VantagePoint{}, 0, bookOf(detourOf("A B C D y", "A E C D y")))
	if p.Old.Evidence != Measured || !p.Old.Route.Equal(old) || !p.New.Route.Equal(reached("A E C D x")) {
		t.Errorf("it serves %v and %v", p.Old, p.New)
	}
}

func TestAnEarlierEventsBreakBeforeTheSiteIsNoOldRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	broken := reached("A")
	broken.Stop = route.Unreachable
	cut, _ := detour.Traced("", reached("A B C y"), broken, nil)
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Detours: []detour.Detour{cut}, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	c := f.trace("A E C x", 12).Change
	f.decide(Decisions{
		Fates:  []Fate{{c.Key, InEvent, 2}},
		Events: []EventUpdate{{ID: 2, Round: 1, Began: second(11), Left: reached("B").Hops, Moves: []Move{f.moves(ledger.Changed, "x")}}},
	})
	e := &event.Event{ID: 2, Round: 1, FirstSeen: second(11), Began: second(11), Leads: []event.Lead{{Hop: c.Old.Hops[1]}}}
	f.want(f.served(e, &event.Event{ID: 1, Status: event.Open}), "changed: A B C x? > A E C x")
}

func TestAReplyFromBeforeTheOldRouteWasTracedSaysNothingOfTheNew(t *testing.T) {
	old := route.Trace{Route: reached("A B C x"), At: second(10)}
	m := move{state: ledger.InferredChanged, old: old, seen: Doubt{At: second(2), TTL: 3, Hop: addr("x")}}
	if p := m.serve(&VantagePoint{}, 0, bookOf(detourOf("A B C y", "A E C y"))); !p.New.Route.Equal(reached("A E C x")) {
		t.Errorf("it serves %v", p.New.Route)
	}
}

func TestAPredictionWithNoHopIsNoOldRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	cut, _ := detour.Traced("vp", reached("A B C y"), route.Route{Stop: route.Dark}, nil)
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Detours: []detour.Detour{cut}, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	f.check("x", 2, "E", 21)
	f.update(EventUpdate{ID: 2, Round: 1, Began: second(20), Left: reached("D").Hops, Moves: []Move{f.moves(ledger.Changed, "x")}})
	f.want(f.served(&event.Event{ID: 2, Round: 1}), "changed: A B C x? > -")
}
