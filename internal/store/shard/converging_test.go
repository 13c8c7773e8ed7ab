package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAPassingBreakIsNoNewRouteThoughAnotherEventWasGivenItsEnd(t *testing.T) {
	for lasts, want := range map[int]string{1: "changed: A B C w > A E C w", 60: "changed: A B C w > A"} {
		f, e := failB(t)
		refusal := f.traceOf("w", route.Trace{Route: routetest.Ending("A", route.Unreachable), At: second(12)}).Change
		f.decide(Decisions{Fates: []Fate{{refusal.Key, InEvent, 1}}, Events: []EventUpdate{{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Changed, "w")}}}})
		loop := f.traceOf("w", route.Trace{Route: routetest.Ending("A L A L A", route.Loop), At: second(12 + lasts)}).Change
		detour := f.trace("A E C w", 14+lasts).Change
		f.decide(Decisions{Fates: []Fate{{loop.Key, InEvent, 2}, {detour.Key, InEvent, 2}}, Events: []EventUpdate{
			{ID: 2, Round: 1, Began: second(12 + lasts), Moves: []Move{f.moves(ledger.Changed, "w")}},
		}})
		f.want(f.served(e), servedB+want)
		f.trace("A E C w", 90)
		f.undo(2, 1, 100)
		f.trace("A E C w", 110)
		f.want(f.served(e), servedB+want)
	}
}
