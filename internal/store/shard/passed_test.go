package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAPathThatPassesToAnotherEventIsReportedAnew(t *testing.T) {
	f, _ := failB(t)
	f.trace("A E C x", 12)
	f.open(2, 10, "C")
	f.want(f.stalenesses("x"), "[fresh]")
	f.apply(Entry{Now: second(15), Decisions: &Decisions{Events: []EventUpdate{{ID: 1, Round: 1, Close: event.Merged, Into: 2}}}})
	f.want(f.stalenesses("x v"), "[suspected fresh]")
	f.trace("A E C x", 16)
	f.want(f.stalenesses("x"), "[fresh]")
}

func TestAVoidedProofDoesNotComeBackAfterTheMerge(t *testing.T) {
	f, _ := failB(t)
	e := f.open(2, 13, "C")
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Merged, Into: 2, Unshown: true})
	f.check("x", 1, "A", 14)
	f.want(f.Event(e.ID).Account(f.VP("vp")).State(f.dest("x")), ledger.InferredChanged.String())
	f.trace("A E C x", 15)
	f.want(f.Event(e.ID).account(f.VP("vp")).proof(f.dest("x")).seen.At == second(15), "true")
}
