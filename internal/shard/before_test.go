package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/event"
)

func TestRouteBeforeTellsAnEarlierMoveFromTheEventsOwn(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y", "A B C z")
	earlier, own := f.trace("A E C y", 10).Change, f.trace("A E C x", 100).Change
	f.decide(Decisions{Fates: []Fate{{earlier.Key, NotSpreading, 0}, {own.Key, InEvent, 1}}})
	e := &event.Event{ID: 1, Round: 1, FirstSeen: second(100), Began: second(100)}
	for dest, want := range map[string]string{"x": "A B C x", "y": "A E C y", "z": "A B C z"} {
		r, err := f.RouteBefore(EventView{Event: e, Lookup: lookup(e)}, f.VP("vp"), f.dest(dest))
		f.ok(err)
		f.want(spell(r), want)
	}
}

func TestAnOldRouteDoesNotDependOnWhatTheCauseHasDriftedTo(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y")
	left, onto := f.trace("A E C x", 99).Change, f.trace("A F C y", 99).Change
	f.decide(Decisions{Fates: []Fate{{left.Key, InEvent, 1}, {onto.Key, InEvent, 1}}})
	leads := []event.Lead{{Hop: left.Old.Hops[1]}, {Hop: onto.New.Hops[1]}}
	e := &event.Event{ID: 2, Round: 1, FirstSeen: second(100), Began: second(100), Leads: leads}
	for dest, want := range map[string]string{"x": "A B C x", "y": "A F C y"} {
		r, err := f.RouteBefore(EventView{Event: e, Lookup: lookup(&event.Event{ID: 1}, e)}, f.VP("vp"), f.dest(dest))
		f.ok(err)
		f.want(spell(r), want)
	}
}
