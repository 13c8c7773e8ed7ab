package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAnImportGetsItsStateWhetherItComesBeforeOrAfterTheListing(t *testing.T) {
	records := Entry{Now: second(12), Records: []route.Record{
		record("vp", "A B C y", -30), record("vp", "A B v", -30), record("other", "A B C x", -30), record("other", "A w", -30),
	}}
	for _, importFirst := range []bool{true, false} {
		f := newFixture(t)
		f.loadAt(longBefore, "vp", "A B C x", "A v")
		listing := Entry{Now: second(12), Decisions: &Decisions{Events: []EventUpdate{{
			ID: 1, Round: 1, Began: second(10), Left: reached("B").Hops, Moves: []Move{f.moves(ledger.Budget, "x")},
			Leads: 1, Followed: []event.Lead{{Hop: addr("B")}},
		}}}}
		if importFirst {
			f.apply(records)
		}
		if f.apply(listing); !importFirst {
			f.apply(records)
		}
		own, other := f.Event(1).Account(f.VP("vp")), f.Event(1).Account(f.VP("other"))
		f.want([]ledger.State{own.State(f.dest("x")), own.State(f.dest("y")), own.State(f.dest("v")), other.State(f.dest("x")), other.State(f.dest("w"))},
			"[budget superseded superseded superseded none]")
	}
}

func TestALocalLeadListsNoOtherVantagePointsImport(t *testing.T) {
	f := newFixture(t)
	f.apply(Entry{Now: second(12), Records: []route.Record{record("vp", "A B x", -30), record("other", "A B x", -30)}})
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Leads: 1, Followed: []event.Lead{{Hop: addr("B"), Only: "vp"}}})
	f.want(f.Event(1).Counts.Total(), "1")
}
