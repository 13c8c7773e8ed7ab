package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestALoopWhileAnEarlierEventConvergedIsNotALaterOnesMove(t *testing.T) {
	f, first := failB(t)
	loop := f.traceOf("w", route.Trace{Route: routetest.Ending("A B A B A", route.Loop), At: second(12)}).Change
	settled, moved := f.trace("A E C w", 15).Change, f.trace("A E G w", 30).Change
	f.decide(Decisions{Fates: []Fate{{loop.Key, InEvent, 1}, {settled.Key, InEvent, 1}, {moved.Key, InEvent, 2}}, Events: []EventUpdate{
		{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Changed, "w")}},
		{ID: 2, Round: 1, Began: second(30), Left: reached("C").Hops, Moves: []Move{f.moves(ledger.Changed, "w")}},
	}})
	f.want(f.served(&event.Event{ID: 2, Round: 1, FirstSeen: second(30), Began: second(30)}, first), "changed: A E C w? > A E G w")
}
