package shard

import (
	"reflect"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
)

func TestCheckVerdicts(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A * C x")
	for _, c := range []struct {
		ttl  uint8
		hop  string
		at   int
		want string
	}{
		{3, "C", 1, "confirmed"}, {9, "x", 1, "confirmed"}, {2, "B", 1, "unknown"},
		{3, "*", 9, "no_reply"}, {3, "D", -1, "late"}, {3, "D", 2, "mismatch"},
	} {
		f.want(f.check("x", c.ttl, c.hop, c.at), c.want)
	}
	if _, checked := f.VP("vp").Routes.Times(f.dest("x")); checked != second(2) {
		t.Errorf("checked at %v, want the last answered probe", checked)
	}
	f.want(f.historyRows(), "0")
}

func TestDoubtLastsUntilThatTTLOrATraceSettlesIt(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	staleness := func(at int) Staleness { return f.VP("vp").Staleness(f.dest("x"), second(at)) }
	f.check("x", 2, "D", 5)
	f.check("x", 1, "A", 6)
	f.check("x", 2, "B", 4)
	f.trace("A B C x", 3)
	f.want(staleness(6), "doubted")
	f.check("x", 2, "B", 7)
	f.want(staleness(7), "fresh")
	f.check("x", 2, "D", 8)
	f.twice("A D C x", 9)
	f.want(staleness(9), "fresh")
	f.want(staleness(19), "unheard")
}

func TestAnAnswerFromBeyondABlackHoleIsAMismatch(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.want(f.traceOf("x", route.Trace{Route: routetest.Ending("A", route.Dark), At: second(1)}).Change != nil, "true")
	f.want(f.check("x", 2, "B", 2), "mismatch")
}

func TestResentBatchIsStoredOnce(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x")
	send := func(epoch probe.Epoch, seq uint64) int {
		batch := probe.Batch{Epoch: epoch, Seq: seq, Results: []probe.Result{{Dest: addr("x"), At: second(1), TTL: 1, Hop: addr("A")}}}
		return len(f.apply(Entry{Saves: []Save{{"vp", batch}}}).Findings)
	}
	f.want([]int{send(1, 1), send(1, 1), send(2, 1)}, "[1 0 1]")
	f.restart()
	f.want([]int{send(1, 1), send(2, 1), send(1, 2)}, "[0 0 1]")
}

func TestLateTraceTakesItsPlaceInTheHistory(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.trace("A B x", 10)
	late := f.trace("A C x", 5)
	f.want([]any{late.Verdict, late.Change == nil, f.current("x")}, "[late true A B x]")
	f.want(f.history("x"), "0: A B x (0); 5: A C x (1); 10: A B x (1)")
	then, err := f.ThroughAt(f.VP("vp"), second(7), addr("C"))
	f.ok(err)
	f.want(then, "{0}")
}

func TestImportedRouteCostsNoRowUntilItChanges(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.want([]any{f.history("x"), f.historyRows()}, "[0: A B x (0) 0]")
	c := f.trace("A C x", 5).Change
	f.want([]any{c.OldImported, c.OldOwnFlow, spell(c.Old), spell(c.New)}, "[true true A B x A C x]")
	f.decide(Decisions{Fates: []Fate{{c.Key, Correction, 0}}})
	f.want([]any{f.history("x"), f.historyRows(), len(f.Undecided())}, "[0: A B x (0); 5: A C x (1) 1 0]")
}

func TestSilenceIsNoChangeAndIsFilledEitherWay(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A * C x")
	f.want(f.trace("* B C x", 1).Verdict, "confirmed")
	f.want(f.traceOf("x", route.Trace{Route: routetest.Ending("A * *", route.Gap), At: second(2)}).Verdict, "confirmed")
	f.want(f.traceOf("x", route.Trace{At: second(3)}).Verdict, "no_reply")
	f.want(f.history("x"), "0: A * C x (0); 1: A B C x (0)")
	current, _, err := f.Current(f.VP("vp"), f.dest("x"))
	f.ok(err)
	f.want([]any{current.At == second(2), current.Details[0].Carried, current.Details[1].Carried}, "[true false true]")
}

func TestRepeatedTracesTakeTwoRowsADayAndTheirTimes(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x")
	for at := range 50 {
		f.trace("A x", 1+at)
	}
	var full, empty int
	f.ok(f.scanPrefix("d", func(value []byte) error {
		full, empty = full+min(len(value), 1), empty+1-min(len(value), 1)
		return nil
	}))
	f.want([]any{f.history("x"), full, empty}, "[0: A x (0) 2 49]")
}

func TestLateTraceHoldsOnlyUntilTheNextRepeat(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x")
	for _, at := range []int{1, 3, 4} {
		f.trace("A x", at)
	}
	f.trace("B x", 5)
	f.trace("B x", 2)
	f.want(f.history("x"), "0: A x (0); 2: B x (1); 3: A x (1); 5: B x (1)")
}

func TestEachContradictedTTLMustBeSettled(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	doubted := func() int {
		x, _ := f.VP("vp").Doubt(f.dest("x"))
		return x.TTL
	}
	f.check("x", 2, "D", 1)
	f.check("x", 3, "E", 2)
	f.restart()
	f.want(doubted(), "3")
	f.check("x", 3, "C", 3)
	f.want(doubted(), "2")
	f.check("x", 3, "E", 4)
	f.trace("A * C x", 7)
	f.want(doubted(), "2")
	f.check("x", 2, "B", 8)
	f.want(f.VP("vp").Staleness(f.dest("x"), second(8)), "fresh")
}

func TestDetailsAreKept(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	want := route.Trace{Route: reached("A D E * F x"), At: second(1), Details: []route.Detail{
		{Carried: true}, {RTT: 20001 * time.Microsecond, Labels: []uint32{16, 1 << 19}}, {RTT: 20001 * time.Microsecond},
		{}, {RTT: 20 * time.Millisecond, Others: []route.Addr{addr("2001:db8::7")}}, {RTT: 20001 * time.Microsecond},
	}}
	f.traceOf("x", want)
	if got, _, err := f.RouteAt(f.VP("vp"), f.dest("x"), second(9)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestMixedTraceMakesADoubtButNoZone(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	got := f.traceOf("x", route.Trace{Route: reached("A B E F x"), At: second(1), Mixed: true})
	f.want([]any{got.Verdict, got.Change == nil, f.current("x"), f.question("x")}, "[mismatch true A B C x [3 4]]")
	f.trace("A D E F x", 2)
	f.want(f.history("x"), "0: A B C x (0); 1: A B E F x (0); 2: A D E F x (1)")
}

func TestLearntBalancerMakesNoZonesButHidesNoChange(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A P C D x")
	f.decide(Decisions{Varying: reached("P Q R").Hops})
	f.want([]Verdict{f.check("x", 2, "Q", 1), f.check("x", 4, "C", 1), f.trace("A Q R C D x", 2).Verdict}, "[unknown unknown confirmed]")
	f.want(f.history("x"), "0: A P C D x (0); 2: A Q R C D x (0)")
	f.want(f.current("x"), "A P C D x")
	f.want(f.check("x", 4, "E", 3), "mismatch")
	zones := f.trace("A Q C E x", 4).Change.Zones
	f.want([]any{len(zones), zones[0].Branch == addr("C")}, "[1 true]")
}

func TestHopsWronglyLearntAsVaryingHideNoStrangerAndAreForgotten(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A P x", "A P y", "A B z")
	f.decide(Decisions{Varying: reached("P Q").Hops})
	f.want([]Verdict{f.check("x", 2, "E", 1), f.check("z", 2, "Q", 1), f.check("y", 2, "Q", 1)}, "[mismatch mismatch unknown]")
	f.want(f.stalenesses("x z"), "[doubted doubted]")
	f.restart()
	f.want([]Verdict{f.check("y", 2, "Q", 899), f.check("y", 2, "Q", 900)}, "[unknown mismatch]")
}

func TestLoopIsStoredAndLabelled(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B B C x")
	c := f.traceOf("x", route.Trace{Route: routetest.Ending("A B C B C B", route.Loop), At: second(1)}).Change
	f.want([]any{c.Old.Stop, c.New.Stop, f.VP("vp").Routes.Count(addr("B"))}, "[reached loop 1]")
}

func TestBadResultsAreCountedAndStoreNothing(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x")
	out := f.apply(Entry{Saves: []Save{{"vp", probe.Batch{Epoch: 1, Seq: 1, Results: []probe.Result{
		{Dest: addr("y"), At: second(1), TTL: 1, Hop: addr("A")},
		{Dest: addr("x"), TTL: 1, Hop: addr("A")},
		{Dest: addr("x"), At: second(1), Trace: &route.Trace{Route: reached("B x"), Details: make([]route.Detail, 1)}},
	}}}}})
	f.want([]any{len(out.Findings), out.Skipped, f.current("x")}, "[0 map[malformed:2 not_tracked:1] A x]")
}

func TestShardOfNeverChanges(t *testing.T) {
	newFixture(t).want([]int{Of("vp-001", 16), Of("6118", 16), Of("frankfurt", 7)}, "[9 9 6]")
}
