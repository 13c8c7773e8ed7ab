package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestTheMarkOfALossOutlastsItsRoundsFilingAndASecondLoss(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.Do(&Entry{Now: second(20), Lost: second(20)}, f.rows)
	f.Do(&Entry{Now: second(40), Decisions: &Decisions{Events: []EventUpdate{
		{ID: 1, Round: 1, Began: second(10), Close: event.Undone}, {ID: 2, Round: 1, Began: second(30), Close: event.Undone},
	}}}, f.rows)
	f.Do(&Entry{Now: second(5000), Lost: second(5000)}, f.rows)
	for range 2 {
		for id, want := range map[event.ID]bool{1: true, 2: false} {
			if l, err := f.Summary(id, 1); l == nil || f.LostPartOf(l, second(40)) != want {
				t.Errorf("event %d has the ledger %+v (%v), and should be known to lack a part: %v", id, l, err, want)
			}
		}
		f.restart()
	}
}
