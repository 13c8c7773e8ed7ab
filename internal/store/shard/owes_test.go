package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestNoRoundThatFormat1FiledIsOwedAgain(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.format1 = true
	f.do(&Entry{Now: second(10), Decisions: &Decisions{Events: []EventUpdate{{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Changed, "x")}, Close: event.Undone}}}}, f.rows)
	f.do(&Entry{Now: second(3600)}, f.rows)
	// The first leader logs this before its planner has seen any event.
	f.Do(&Entry{Now: second(4000), Watermark: &Watermark{}}, f.rows)
	for range 2 {
		filed := &event.Event{ID: 1, Round: 1, Status: event.Undone, Closed: second(10), Revised: 5}
		missed := &event.Event{ID: 2, Round: 1, Status: event.Undone, Closed: second(3900), Revised: 9}
		if f.Event(1) != nil || f.Owes(filed) || !f.Owes(missed) {
			t.Errorf("the filed round is in memory: %v, and owed: %v; the missed one is owed: %v", f.Event(1) != nil, f.Owes(filed), f.Owes(missed))
		}
		f.restart()
	}
}
