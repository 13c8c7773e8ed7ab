package shard

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// open opens a round whose site is one hop.
func (f *fixture) open(id event.ID, began int, site string, moves ...Move) *event.Event {
	f.update(EventUpdate{ID: id, Round: 1, Began: second(began), Left: reached(site).Hops, Moves: moves})
	return &event.Event{ID: id, Round: 1}
}

func TestTheRouteAfterADetourIsNotPredictedAsTheOneBefore(t *testing.T) {
	for _, state := range []ledger.State{ledger.Changed, ledger.InferredChanged} {
		f, _ := failB(t)
		for range 4 { // traced after E had failed too, and before that had an event
			f.update(EventUpdate{ID: 1, Round: 1, Detours: detourOf("A B C D u", "A F C D u")})
		}
		f.trace("A F C D z", 31)
		f.want(f.served(f.open(2, 30, "E", f.moves(state, "z"))), state.String()+": A E C D z? > A F C D z")
	}
}

func TestATraceOfAnEarlierEventsDetourProvesNoSecondMove(t *testing.T) {
	f, _ := failB(t)
	f.trace("A E C D z", 31)
	f.want(f.served(f.open(2, 30, "E", f.moves(ledger.Changed, "z"))), "inferred_changed: A E C D z? > -")
}

func TestAChangeThatWasTakenForACorrectionCanStillBeAMove(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B G y")
	for _, hops := range []string{"A E C x", "A B C y"} {
		f.decide(Decisions{Fates: []Fate{{f.trace(hops, 11).Change.Key, Correction, 0}}})
	}
	e := f.open(1, 10, "B", f.moves(ledger.Changed, "x y"))
	f.want(f.served(e), "changed: A B C x > A E C x; inferred_changed: A B C y? > -")
}

// leftBehind returns a shard in which an undone event has left x on a route, where it was last traced at second 95.
func leftBehind(t *testing.T, r route.Route) *fixture {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.traceOf("x", route.Trace{Route: r, At: second(10)})
	f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
	f.undo(1, 1, 50)
	f.traceOf("x", route.Trace{Route: r, At: second(95)})
	return f
}

func TestARouteThatAnUndoneEventLeftBehindIsTheNextOnesOldRoute(t *testing.T) {
	for hops, r := range map[string]route.Route{"A": refused("A"), "A F C x": reached("A F C x")} {
		f := leftBehind(t, r)
		f.checkIn(probe.Admitted, "x", 2, "E", 101)
		e := f.open(2, 100, "B", f.moves(ledger.Changed, "x"))
		f.want(f.served(e), "changed: "+hops+"? > -")
		f.decide(Decisions{Fates: []Fate{{f.trace("A E C x", 103).Change.Key, Undo, 1}}})
		f.want(f.served(e), "changed: "+hops+"? > A E C x")
	}
}

func TestAnUndoneDetourThatWasTracedBeforeARoundIsNotItsNewRoute(t *testing.T) {
	for want, r := range map[string]route.Route{"A?": refused("A"), "A B C x": reached("A F C x")} {
		f := leftBehind(t, r)
		f.want(f.served(f.open(2, 100, "B", f.moves(ledger.InferredChanged, "x"))), "inferred_changed: "+want+" > -")
	}
}

func TestACutAtARoundsSiteIsNeverAMeasuredOldRoute(t *testing.T) {
	for want, stop := range map[string]route.Stop{"A B C x?": route.Unreachable, "A?": route.Reached} {
		f := newFixture(t)
		f.load("vp", "A B C x")
		f.decide(Decisions{Fates: []Fate{{f.traceOf("x", route.Trace{Route: refused("A"), At: second(10)}).Change.Key, NotSpreading, 0}}})
		f.traceOf("x", route.Trace{Route: refused("A"), At: second(95)})
		e := f.open(1, 100, "B", f.moves(ledger.InferredChanged, "x"))
		ways := detourOf("A B C u", "A E C u")
		ways[0].Stop = stop
		f.update(EventUpdate{ID: 1, Round: 1, Detours: ways})
		if got := f.served(e); !strings.HasPrefix(got, "inferred_changed: "+want+" >") {
			t.Errorf("got %s, want the old route %s", got, want)
		}
	}
}

func TestAPathThatGoesHomeFromAFailedDetourKeepsThatAsItsOldRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.trace("A E C x", 10)
	f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
	e := f.open(2, 60, "E", f.moves(ledger.InferredChanged, "x"))
	f.undo(1, 1, 75)
	f.decide(Decisions{Fates: []Fate{{f.trace("A B C x", 80).Change.Key, Undo, 1}}})
	f.want(f.served(e), "inferred_changed: A E C x? > -")
}

func TestAnEarlierEventsUntracedDetourIsNotTheNextOnesNewRoute(t *testing.T) {
	f, _ := failB(t)
	f.undo(1, 1, 50)
	f.want(f.served(f.open(2, 58, "C", f.moves(ledger.InferredChanged, "x"))), "inferred_changed: A B C x > -")
}

func TestALoopOfTheUndoDoesNotReplaceTheDetour(t *testing.T) {
	f, e := failB(t)
	loop := f.traceOf("x", route.Trace{Route: routetest.Ending("A B A B", route.Loop), At: second(60)}).Change
	f.decide(Decisions{Fates: []Fate{{loop.Key, Undo, 1}}})
	f.undo(1, 1, 62)
	f.want(f.served(e), servedB+"undone: A B C w > -")
}

// failTwice returns a shard in which x has left B for E, and then E for F.
func failTwice(t *testing.T) *fixture {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.trace("A E C x", 10)
	f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
	f.trace("A F C x", 30)
	f.open(2, 30, "E", f.moves(ledger.Changed, "x"))
	return f
}

func TestNoDetourOfTwoUndoneEventsIsTheNextOnesOldRoute(t *testing.T) {
	for _, order := range [][2]event.ID{{1, 2}, {2, 1}} {
		f := failTwice(t)
		f.undo(order[0], 1, 50)
		f.undo(order[1], 1, 52)
		f.restart()
		f.want(f.served(&event.Event{ID: 1, Round: 1}), "changed: A B C x > A E C x")
		f.check("x", 2, "E", 101)
		e := f.open(3, 100, "B", f.moves(ledger.Changed, "x"))
		f.want(f.served(e), "changed: A B C x > -")
		f.decide(Decisions{Fates: []Fate{{f.trace("A E C x", 103).Change.Key, Undo, 2}}})
		f.want(f.served(e), "changed: A B C x > A E C x")
	}
}

func TestAnUndoneCutIsNotTheOldRouteOfAnEventThatIsNoticedLate(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.traceOf("x", route.Trace{Route: routetest.Ending("A", route.Dark), At: second(10)})
	f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
	f.undo(1, 1, 50)
	f.trace("A E C x", 100)
	f.trace("A E C x", 151)
	f.want(f.served(f.open(2, 150, "B", f.moves(ledger.Changed, "x"))), "changed: A B C x > A E C x")
}

func TestAReturnThatAwaitsItsFateIsNoProofAndNoNewRoute(t *testing.T) {
	f, _ := failB(t)
	f.check("x", 2, "F", 31)
	proven := f.open(2, 30, "E", f.moves(ledger.Changed, "x"))
	f.trace("A B C x", 50)
	f.want(f.served(proven), "changed: A E C x? > -")

	f, _ = failB(t)
	claimed := f.open(2, 30, "E", f.moves(ledger.Changed, "x"))
	back := f.trace("A B C x", 50).Change
	f.want(f.served(claimed), "inferred_changed: A E C x? > -")
	f.decide(Decisions{Fates: []Fate{{back.Key, InEvent, 2}}, Events: []EventUpdate{{ID: 2, Round: 1, Moves: []Move{f.moves(ledger.Changed, "x")}}}})
	f.want(f.served(claimed), "changed: A E C x? > A B C x")
}

func TestAPathThatALaterEventSentBackKeepsItsNewRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.trace("A E C x", 10)
	first := f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
	f.decide(Decisions{Fates: []Fate{{f.trace("A B C x", 30).Change.Key, InEvent, 2}}})
	f.open(2, 30, "E", f.moves(ledger.Changed, "x"))
	f.undo(2, 1, 40)
	f.trace("A B C x", 45)
	f.want(f.served(first), "changed: A B C x > A E C x")
}

func TestAReturnIsNoNewRouteThoughItsCheckWasTheProof(t *testing.T) {
	f, _ := failB(t)
	f.check("x", 2, "B", 49)
	e := f.open(2, 30, "E", f.moves(ledger.Changed, "x"))
	f.decide(Decisions{Fates: []Fate{{f.trace("A B C x", 50).Change.Key, Undo, 1}}})
	f.want(f.served(e), "changed: A E C x? > -")
}

func TestAnUndoneDetourIsNotTheOldRouteOfAPathThatBrokeJustBeforeTheRound(t *testing.T) {
	f, _ := failB(t)
	f.undo(1, 1, 50)
	for _, at := range []int{95, 101} {
		f.traceOf("x", route.Trace{Route: routetest.Ending("A", route.Dark), At: second(at)})
	}
	f.want(f.served(f.open(2, 100, "B", f.moves(ledger.Changed, "x"))), "changed: A B C x > A")
}

func TestAMoveThatWasTakenForAReturnIsNotTheOldRoute(t *testing.T) {
	f, _ := failB(t)
	f.undo(1, 1, 50)
	f.decide(Decisions{Fates: []Fate{{f.trace("A F C x", 103).Change.Key, Undo, 1}}})
	f.want(f.served(f.open(2, 100, "B", f.moves(ledger.InferredChanged, "x"))), "inferred_changed: A B C x > -")
}

func TestAReturnAfterARoundBeganIsNotItsMeasuredOldRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.trace("A E C x", 10)
	f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
	e := f.open(2, 30, "C", f.moves(ledger.InferredChanged, "x"))
	f.undo(1, 1, 70)
	f.decide(Decisions{Fates: []Fate{{f.trace("A B C x", 90).Change.Key, Undo, 1}}})
	f.want(f.served(e), "inferred_changed: A E C x? > -")
}

func TestALastRoundsDetourThatIsFilledInIsNotTheOldRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.trace("A * F C x", 10)
	f.open(1, 10, "B", f.moves(ledger.Changed, "x"))
	f.undo(1, 1, 60)
	f.update(EventUpdate{ID: 1, Round: 2, Began: second(150), Left: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	f.trace("A E F C x", 160)
	f.want(f.served(&event.Event{ID: 1, Round: 2}), "inferred_changed: A B C x? > -")
}

// The path has gone home unseen when B fails again.
func TestADetourThatFormat1SawUndoneIsNoOldRoute(t *testing.T) {
	f := movedByFormat1(t, ledger.Changed, event.Undone)
	f.apply(Entry{Version: roster.SecondVersion})
	f.update(EventUpdate{ID: 7, Round: 2, Began: second(100), Left: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	f.want(f.served(&event.Event{ID: 7, Round: 2}), "inferred_changed: A B x? > -")
}

// nearB returns a shard in which an event has moved x off B, and has not found that z and w, or v, may have moved too.
func nearB(t *testing.T, incident bool) *fixture {
	f := newFixture(t)
	f.load("vp", "A B C x", "A G D z", "A G D w", "H G D v")
	f.trace("A E C x", 10)
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Detours: detourOf("A B C x", "A E C x")})
	f.update(EventUpdate{ID: 1, Round: 1, Incident: incident, Moves: []Move{f.moves(ledger.Changed, "x")}})
	return f
}

func (f *fixture) failD() *event.Event {
	f.check("z", 3, "F", 201)
	return f.open(2, 200, "D", f.moves(ledger.Changed, "z"), f.moves(ledger.InferredChanged, "w v"))
}

func TestARouteThatAnotherIncidentCameNearIsNoMeasuredOldRoute(t *testing.T) {
	const doubted = "changed: A G D z? > -; inferred_changed: A G D w? > -; inferred_changed: H G D v > -"
	for _, c := range []struct {
		incident bool
		undone   int
		doubt    string
	}{{true, 0, "?"}, {true, 190, "?"}, {true, 100, ""}, {false, 0, ""}} {
		f, want := nearB(t, c.incident), strings.ReplaceAll(doubted, "?", c.doubt)
		if c.undone != 0 {
			f.undo(1, 1, c.undone)
		}
		f.restart()
		e := f.failD()
		f.want(f.served(e), want)
		f.restart()
		f.undo(2, 1, 300)
		f.want(f.served(e), want)
	}
}

func TestWhatAnIncidentFindsLaterRevisesNoClosedRound(t *testing.T) {
	f := nearB(t, true)
	e := f.failD()
	f.frozenAtOnce = 0
	f.undo(2, 1, 300)
	closed := f.served(e)
	f.update(EventUpdate{ID: 1, Round: 1, Detours: detourOf("H B C x", "H E C x")})
	f.want(f.served(e), closed)
}

func TestADoubtedOldRouteKeepsItsTime(t *testing.T) {
	f := nearB(t, true)
	f.trace("A G D w", 5)
	f.failD()
	f.undo(2, 1, 300)
	var old Served
	f.ok(f.EventPaths(EventView{Ledger: f.Event(2)}, f.VP("vp"), []routeset.Dest{f.dest("w")}, func(p EventPath) { old = p.Old }))
	f.want(old.Evidence == Predicted && old.At == second(5), "true")
}

func BenchmarkARouteThatNoIncidentCameNear(b *testing.B) {
	for _, incidents := range []int{0, 1, 30} {
		b.Run(fmt.Sprint(incidents), func(b *testing.B) {
			s, l, g := New(), &EventLedger{began: second(100)}, &leg{route: reached("A B C D E F G H A B C D E F x")}
			for i := range incidents {
				s.stirs = append(s.stirs, stir{Event: event.ID(i + 1), Began: second(10), Hops: map[route.Addr]route.Time{}})
				for n := range mostStirred {
					s.stirs[i].Hops[route.Addr{1, byte(n), byte(n >> 8)}] = second(10)
				}
			}
			for b.Loop() {
				s.stirred(l, g)
			}
		})
	}
}
