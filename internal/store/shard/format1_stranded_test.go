package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// movedByFormat1 traces the path onto a detour, and gives that change to event 7.
func movedByFormat1(t *testing.T, state ledger.State, end event.Status) *fixture {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.format1 = true
	away := probe.Result{Dest: addr("x"), At: second(10), Trace: &route.Trace{Route: reached("A C x"), At: second(10)}}
	c := f.do(&Entry{Now: second(10), Saves: []Save{{"vp", probe.Batch{Epoch: 1, Seq: 1, Results: []probe.Result{away}}}}}, f.rows).Findings[0].Change
	f.do(&Entry{Now: second(20), Decisions: &Decisions{
		Fates: []Fate{{c.Key, InEvent, 7}}, Events: []EventUpdate{{ID: 7, Round: 1, Moves: []Move{f.moves(state, "x")}, Close: end}},
	}}, f.rows)
	f.seq = 1
	return f
}

func TestAPathThatFormat1LeftOnADetourDaysAgoIsKnown(t *testing.T) {
	f := movedByFormat1(t, ledger.Changed, event.Undone)
	f.do(&Entry{Now: second(3 * 24 * 3600)}, f.rows)
	f.apply(Entry{})
	f.want(f.displaced(), "[7: A B x]")
}

func TestNoTraceVerifiesAStayInARoundOfFormat1(t *testing.T) {
	f := movedByFormat1(t, ledger.InferredUnchanged, event.Open)
	f.apply(Entry{})
	f.trace("A C x", 100)
	f.want(f.Event(7).Account(f.VP("vp")).State(0) == ledger.Unchanged, "false")
}

func TestALateReturnThatFormat1GaveToTheNextEventIsNoMove(t *testing.T) {
	for end, want := range map[event.Status]string{event.Undone: "[]", event.Settled: "[8: A C x]"} {
		f := movedByFormat1(t, ledger.Changed, end)
		back := probe.Result{Dest: addr("x"), At: second(3600), Trace: &route.Trace{Route: reached("A B x"), At: second(3600)}}
		c := f.do(&Entry{Now: second(3600), Saves: []Save{{"vp", probe.Batch{Epoch: 1, Seq: 2, Results: []probe.Result{back}}}}}, f.rows).Findings[0].Change
		f.do(&Entry{Now: second(3601), Decisions: &Decisions{
			Fates: []Fate{{c.Key, InEvent, 8}}, Events: []EventUpdate{{ID: 8, Round: 1, Moves: []Move{f.moves(ledger.Changed, "x")}, Close: event.Undone}},
		}}, f.rows)
		f.apply(Entry{})
		f.want(f.displaced(), want)
	}
}
