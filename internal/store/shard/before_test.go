package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAChangedPathThatAnEarlierEventTookIsServedWithTheRouteThatItLeft(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	c := f.trace("A E C x", 10).Change
	f.decide(Decisions{
		Fates:  []Fate{{c.Key, InEvent, 1}},
		Events: []EventUpdate{{ID: 2, Round: 1, Moves: []Move{f.moves(ledger.Changed, "x")}}},
	})
	e := &event.Event{ID: 2, Round: 1, FirstSeen: second(100), Began: second(100), Leads: []event.Lead{{Hop: c.Old.Hops[1]}, {Hop: c.New.Hops[1]}}}
	f.want(f.served(e, &event.Event{ID: 1, Status: event.Merged}), "changed: A B C x > A E C x")
}

func TestAProbedPathKeepsTheRouteThatItHadWhenTheEventBegan(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	c := f.trace("A E C x", 10).Change
	f.check("x", 2, "F", 101)
	f.decide(Decisions{
		Fates:  []Fate{{c.Key, InEvent, 1}},
		Events: []EventUpdate{{ID: 2, Round: 1, Moves: []Move{f.moves(ledger.Changed, "x")}}},
	})
	e := &event.Event{ID: 2, Round: 1, FirstSeen: second(100), Began: second(100), Leads: []event.Lead{{Hop: c.Old.Hops[1]}, {Hop: c.New.Hops[1]}}}
	f.want(f.served(e, &event.Event{ID: 1, Status: event.Open}), "changed: A E C x? > -")
}

func TestAMoveThatWasRuledAReturnIsNotServedAsTheOldRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	away, back, again := f.trace("A E C x", 10).Change, f.trace("A B C x", 20).Change, f.trace("A E C x", 30).Change
	f.decide(Decisions{
		Fates:  []Fate{{away.Key, InEvent, 1}, {back.Key, Undo, 0}, {again.Key, Undo, 1}},
		Events: []EventUpdate{{ID: 1, Round: 3, Moves: []Move{f.moves(ledger.Changed, "x")}}},
	})
	e := &event.Event{ID: 1, Round: 3, FirstSeen: second(10), Began: second(100), Leads: []event.Lead{{Hop: away.Old.Hops[1]}}}
	f.want(f.served(e), "inferred_changed: A B C x > A E C x")
}

func TestEveryOtherReturnInARowIsAMove(t *testing.T) {
	line := make(timeline, 5)
	line[1].fate, line[2].fate, line[3].fate, line[4].fate = InEvent, Undo, Undo, Undo
	newFixture(t).want([]bool{line.returnsAt(1), line.returnsAt(2), line.returnsAt(3), line.returnsAt(4)}, "[false true false true]")
}
