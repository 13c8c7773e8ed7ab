package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

// The planner had listed the round's paths while the entry with this trace was on its way.
func TestAPathThatIsTracedThroughALeadAsItsRoundClosesHasAState(t *testing.T) {
	f, _ := failB(t)
	f.trace("A B v", 59)
	f.apply(Entry{Now: second(60), Decisions: &Decisions{Events: []EventUpdate{
		{ID: 1, Round: 1, Crossed: []event.Lead{{Hop: addr("B")}}}, {ID: 1, Round: 1, Close: event.Undone},
	}}})
	f.want(f.Event(1).Account(f.VP("vp")).State(f.dest("v")), "undone")
}
