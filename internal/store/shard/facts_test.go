package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func (f *fixture) undo(id event.ID, round, at int) {
	f.apply(Entry{Now: second(at), Decisions: &Decisions{Events: []EventUpdate{{ID: id, Round: round, Close: event.Undone}}}})
}

func (f *fixture) label(to ledger.State, names string) {
	f.update(EventUpdate{ID: 1, Round: 1, Moves: []Move{f.moves(to, names)}})
}

// carrying is a trace that took the hops at some TTLs from the route before.
func (f *fixture) carrying(hops string, at int, ttls ...int) {
	t := route.Trace{Route: reached(hops), At: second(at)}
	t.Details = make([]route.Detail, len(t.Route.Hops))
	for _, ttl := range ttls {
		t.Details[ttl-1].Carried = true
	}
	f.traceOf(hops[len(hops)-1:], t)
}

func TestAnUndoDoubtsEveryStoredDetour(t *testing.T) {
	undo := func(f *fixture) { f.undo(1, 1, 60) }
	claim := func(f *fixture, c *Change) { f.decide(Decisions{Fates: []Fate{{c.Key, InEvent, 1}}}) }
	for name, play := range map[string]func(*fixture){
		"of a path that is only pending":  func(f *fixture) { f.twice("A E C w", 20); undo(f) },
		"of a path that was given up":     func(f *fixture) { f.twice("A E C w", 20); f.label(ledger.Superseded, "w"); undo(f) },
		"of a path that left the ledger":  func(f *fixture) { f.twice("A E C w", 20); f.label(ledger.None, "w"); undo(f) },
		"of a path that never entered it": func(f *fixture) { f.label(ledger.None, "w"); claim(f, f.twice("A E C w", 20).Change); undo(f) },
		"that is given to it afterwards": func(f *fixture) {
			f.label(ledger.None, "w")
			c := f.twice("A E C w", 20).Change
			undo(f)
			claim(f, c)
		},
		"that was ruled a correction": func(f *fixture) {
			f.decide(Decisions{Fates: []Fate{{f.twice("A E C w", 20).Change.Key, Correction, 0}}})
			undo(f)
		},
		"that left a lead long before, outside the ledger": func(f *fixture) {
			f.label(ledger.None, "w")
			f.decide(Decisions{Fates: []Fate{{f.twice("A E C w", 20).Change.Key, Correction, 0}}})
			f.update(EventUpdate{ID: 1, Round: 1, Began: second(80)})
			f.undo(1, 1, 100)
		},
		"that was traced long before the event was noticed": func(f *fixture) {
			f.decide(Decisions{Fates: []Fate{{f.twice("A E C w", 20).Change.Key, Correction, 0}}})
			f.update(EventUpdate{ID: 1, Round: 1, Began: second(80)})
			f.undo(1, 1, 100)
		},
		"that was traced just before the first sign, and left no lead": func(f *fixture) {
			f.apply(Entry{Records: []route.Record{record("vp", "A G C w", 1)}})
			f.decide(Decisions{Fates: []Fate{{f.twice("A E C w", 9).Change.Key, Correction, 0}}})
			undo(f)
		},
		"that triage gave to nobody":      func(f *fixture) { f.label(ledger.None, "w"); f.twice("A E C w", 20); f.restart(); undo(f) },
		"that is saved afterwards":        func(f *fixture) { undo(f); f.twice("A E C w", 50) },
		"that is saved a round later":     func(f *fixture) { undo(f); f.undo(1, 2, 100); f.twice("A E C w", 50) },
		"that is saved an hour later":     func(f *fixture) { undo(f); f.apply(Entry{Now: second(3600)}); f.twice("A E C w", 50) },
		"that a later trace only carries": func(f *fixture) { f.twice("A E C w", 20); undo(f); f.carrying("A E C w", 70, 1, 2) },
		"that a merged event had traced": func(f *fixture) {
			f.twice("A E C w", 20)
			f.update(EventUpdate{ID: 1, Round: 1, Close: event.Merged, Into: 2})
			f.undo(2, 1, 60)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := failB(t)
			play(f)
			f.restart()
			f.want(f.stalenesses("w"), "[suspected]")
			f.carrying("A E C w", 3999, 2)
			f.want([]any{f.stalenesses("w"), f.question("w")}, "[[suspected] [2]]")
			f.carrying("A E C w", 4000, 1, 3, 4)
			f.want(f.stalenesses("w"), "[fresh]")
		})
	}
}

func TestAnUndoClearsWhatHasReturned(t *testing.T) {
	f, _ := failB(t)
	f.trace("A B C x", 50)
	f.undo(1, 1, 60)
	f.want(f.stalenesses("x y z w v"), "[fresh doubted suspected suspected fresh]")
	f.check("z", 2, "B", 61)
	f.check("w", 2, "B", 61)
	f.want(f.stalenesses("x y z w v"), "[fresh doubted fresh fresh fresh]")
	f.want(f.VP("vp").Doubted(), f.paths("y").String())
}

func TestNoLabelOrMergeMakesAReportedRouteCurrent(t *testing.T) {
	for _, u := range []EventUpdate{{Close: event.Merged}, {Close: event.Merged, Into: 2}, {Close: event.Settled}, {}} {
		for _, state := range []ledger.State{ledger.None, ledger.InferredUnchanged, ledger.Unchanged, ledger.Superseded} {
			f, _ := failB(t)
			u.ID, u.Round, u.Moves = 1, 1, []Move{f.moves(state, "z")}
			f.update(u)
			f.check("z", 3, "C", 20)
			f.carrying("A B C D z", 21, 2)
			f.want([]any{f.stalenesses("z"), f.question("z")}, "[[suspected] [2]]")
			f.check("z", 2, "B", 22)
			f.want(f.stalenesses("z"), "[fresh]")
		}
	}
}

func TestADarkTraceProvesABlackHole(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B * C x")
	f.update(EventUpdate{ID: 1, Round: 1, Holes: reached("B").Hops, Moves: []Move{f.moves(ledger.Changed, "x")}})
	f.want([]any{f.Event(1).Counts[ledger.InferredChanged], f.question("x")}, "[1 [1 2 4 5]]")
	dark := func(at int) { f.traceOf("x", route.Trace{Route: routetest.Ending("A B", route.Dark), At: second(at)}) }
	dark(5)
	dark(6)
	f.label(ledger.Changed, "x")
	f.want([]any{f.served(&event.Event{ID: 1}), f.question("x")}, "[changed: A B * C x > A B []]")
	f.undo(1, 1, 60)
	f.want(f.question("x"), "[3]")
	dark(70)
	f.want(f.question("x"), "[]")
}

func TestAChangeAmongABalancersHopsIsNotServedAsCurrent(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A P x", "A P y")
	f.decide(Decisions{Varying: reached("P Q").Hops})
	f.check("x", 2, "Q", 1)
	f.trace("A Q y", 1)
	f.want(f.stalenesses("x y"), "[doubted doubted]")
	f.check("x", 2, "P", 2)
	f.want(f.stalenesses("x y"), "[fresh doubted]")
}

func TestABalancersOtherWayIsHeldAgainstEachHop(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A P R x")
	f.decide(Decisions{Varying: reached("P Q R S").Hops})
	f.trace("A Q S x", 1)
	f.check("x", 2, "P", 2)
	f.want(f.question("x"), "[3]")
}

func TestALateContradictionCountsAtAHopThatTheTraceOnlyCarried(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y")
	f.carrying("A B C x", 20, 2)
	f.trace("A B C y", 20)
	f.check("x", 2, "E", 15)
	f.check("y", 2, "E", 15)
	f.want(f.stalenesses("x y"), "[doubted fresh]")
}

func TestWhatAProbeShowedIsNotTakenBack(t *testing.T) {
	for state := range ledger.States {
		f, e := failB(t)
		f.check("w", 2, "B", 12)
		f.label(ledger.Unchanged, "w")
		f.restart()
		f.label(state, "x y w")
		want := "unchanged: A B C w > -"
		if state.Reported() {
			want = "inferred_changed: A B C w > A E C w?"
		}
		f.want(f.served(e), servedB+want)
	}
}

func TestAStateThatClaimsAProbeNeedsOne(t *testing.T) {
	f, _ := failB(t)
	f.apply(Entry{Now: second(100)})
	f.update(EventUpdate{ID: 2, Round: 1, Moves: []Move{f.moves(ledger.Changed, "w"), f.moves(ledger.Unchanged, "v")}})
	acc := f.Event(2).Account(f.VP("vp"))
	f.want([]ledger.State{acc.State(f.dest("w")), acc.State(f.dest("v"))}, "[inferred_changed inferred_unchanged]")
}

func TestAMovePassesToAnotherEventWithItsProof(t *testing.T) {
	f, e := failB(t)
	other := &event.Event{ID: 2}
	f.check("y", 2, "B", 500) // nothing else is left to show that it had moved
	f.update(EventUpdate{ID: 2, Round: 1, Moves: []Move{{VP: "vp", Paths: f.paths("x y"), From: 1}, f.moves(ledger.InferredUnchanged, "z")}})
	f.restart()
	f.want(f.served(other), "changed: A B C x > A E C x; changed: A B C y > -; inferred_unchanged: A E C D z? > -")
	f.want(f.served(e), "inferred_changed: A B C D z > A E C D z?; pending: A B C w > -")
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Merged, Into: 2})
	f.want(f.served(other), servedB+"budget: A B C w > -")
	f.want([]any{f.Event(1) == nil, f.attached()[fmt.Sprint(roundID{2, 1}, route.VP("vp"), f.dest("y"))] != ""}, "[true true]")
}

func TestAClosedRoundIsNotRevisedByAnEarlierEventOrItsOwnPlanner(t *testing.T) {
	f, e := failB(t)
	f.undo(1, 1, 60)
	was := f.served(e)
	f.update(EventUpdate{ID: 2, Round: 1, Began: second(5), Detours: detourOf("A B C D z", "A B C F z"), Moves: []Move{f.moves(ledger.InferredChanged, "z")}})
	f.trace("A G C y", 30)
	f.apply(Entry{Now: second(4000), Tracking: &Tracking{Remove: reached("z").Hops}})
	f.label(ledger.Budget, "x y z w v")
	f.restart()
	f.want(f.served(e), was)
}

func TestEveryRoundOfAFlapIsKept(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	for i, way := range []string{"A E x", "A F x", "A G x"} {
		f.trace(way, 100*i+10)
		f.update(EventUpdate{ID: 1, Round: i + 1, Left: reached("B").Hops, Moves: []Move{f.moves(ledger.Changed, "x")}, Close: event.Undone})
		if i == 0 {
			f.trace("A B x", 50) // the second detour is never traced back
		}
	}
	for _, at := range []int{300, 4000} {
		f.apply(Entry{Now: second(at)})
		f.restart()
		for i, way := range []string{"A E x", "A F x", "A G x"} {
			f.want(f.served(&event.Event{ID: 1, Round: i + 1}), "changed: A B x > "+way)
		}
	}
}

// A large round is frozen over many entries, while its paths and the event that it was stacked on go on changing.
func TestALargeRoundReadsTheSameWhileItIsFrozen(t *testing.T) {
	const paths = 4 * pageSpan
	f, all := newFixture(t), roaring.Flip(roaring.New(), 0, paths)
	f.frozenAtOnce = 1
	dest := f.loadAlike(paths)
	infer := func(id event.ID, at int, old, next string) {
		f.apply(Entry{Now: second(at), Decisions: &Decisions{Events: []EventUpdate{{
			ID: id, Round: 1, Detours: detourOf(old, next), Moves: []Move{{VP: "vp", To: ledger.InferredChanged, Paths: all}},
		}}}})
	}
	infer(1, 10, "A B C x", "A E C x")
	infer(2, 100, "A E C x", "A F C x")
	f.twice("A F C "+dest(paths-1), 110)
	f.undo(2, 1, 120)
	was := f.rounds(true)[roundID{2, 1}]
	f.want([]any{f.Event(2).frozen(), f.question(dest(paths - 1))}, "[false [1 2 3 4]]")
	f.restart()
	f.trace("A G C "+dest(paths-2), 121)
	f.update(EventUpdate{ID: 1, Round: 1, Moves: []Move{{VP: "vp", Paths: all}}})
	for range 3 {
		f.want(f.rounds(true)[roundID{2, 1}] == was, "true")
		f.apply(Entry{})
	}
	f.want(f.Event(2).frozen(), "true")
	f.ok(f.EventPaths(EventView{Ledger: f.Event(2)}, f.VP("vp"), []routeset.Dest{paths - 2}, func(p EventPath) {
		f.want([]bool{p.Old.Route.Equal(reached("A E C " + dest(paths-2))), p.New.Route.Equal(reached("A F C " + dest(paths-2)))}, "[true true]")
	}))
}

// Results fall on every page of a round that has just closed. An entry's work must be in step with their number.
func TestAResultFreezesOnlyItsOwnPath(t *testing.T) {
	const paths = 4 * pageSpan
	f := newFixture(t)
	f.frozenAtOnce = 0
	dest := f.loadAlike(paths)
	all := Move{VP: "vp", To: ledger.InferredChanged, Paths: roaring.Flip(roaring.New(), 0, paths)}
	f.update(EventUpdate{ID: 1, Round: 1, Detours: detourOf("A B C x", "A E C x"), Moves: []Move{all}})
	f.undo(1, 1, 60)
	was := f.rounds(true)[roundID{1, 1}]
	for i := 0; i < paths; i += pageSpan {
		f.trace("A G C "+dest(i+7), 70)
	}
	f.restart()
	f.want([]any{paths - f.Event(1).accounts[0].unfrozen.GetCardinality(), f.rounds(true)[roundID{1, 1}] == was}, "[4 true]")
	f.frozenAtOnce = 2 * paths
	f.apply(Entry{})
	f.want([]any{f.Event(1).frozen(), f.rounds(true)[roundID{1, 1}] == was}, "[true true]")
}

// Results may leave an account with nothing to write. A restart must not make it frozen sooner than at the other replicas.
func TestARestartFreezesNothing(t *testing.T) {
	f := newFixture(t)
	f.frozenAtOnce = 0
	f.load("vp", "A B C x")
	f.trace("A E C x", 10)
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
	f.trace("A B C x", 20)
	f.want([]bool{f.Event(1).accounts[0].unfrozen.IsEmpty(), f.Event(1).frozen()}, "[true false]")
	f.restart()
	f.want(f.Event(1).frozen(), "false")
}

func TestWhatHasExpiredIsFreed(t *testing.T) {
	f, _ := failB(t)
	f.undo(1, 1, 60)
	f.check("y", 2, "B", 65)
	f.check("z", 2, "B", 65)
	f.check("w", 2, "B", 65)
	f.twice("A B C x", 70)
	f.decide(Decisions{Fates: []Fate{{f.twice("A F v", 80).Change.Key, InEvent, 7}}})
	f.decide(Decisions{Varying: reached("P").Hops})
	f.apply(Entry{Now: second(3600)})
	f.want([]int{len(f.VP("vp").courses.log), len(f.VP("vp").suspicions.single.log), len(f.strays), len(f.closed), len(f.varying)}, "[0 0 0 0 0]")
	h := f.VP("vp").holdings
	f.want([]any{h.narrow, h.wide, slices.Max(h.hashes[:])}, "[[] [] 0]")
}

func TestAZonesOtherPathsGetAStateThatItsFateBearsOut(t *testing.T) {
	for fate, want := range map[FateKind]string{
		NotSpreading: "not_spreading", InEvent: "superseded", Undo: "superseded", Correction: "superseded", Balancing: "superseded",
	} {
		f := newFixture(t)
		f.load("vp", "A B C x", "A B C y")
		f.decide(Decisions{Fates: []Fate{{f.trace("A E C x", 10).Change.Key, fate, 1}}})
		f.trace("A F C x", 5)
		f.want([]any{f.zoneAccount("vp", "x", 5), f.zoneAccount("vp", "x", 10)["changed"]}, "[map[changed:1 superseded:1] 1]")
		f.decide(Decisions{Fates: []Fate{{f.trace("A E G x", 20).Change.Key, fate, 1}}})
		f.want(f.zoneAccount("vp", "x", 20), "map[changed:1 "+want+":1]")
	}
}

func TestTwoRowsOfOneMillisecondAreBothAccountedFor(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B y", "A E z")
	f.trace("A F C x", 10)
	f.trace("A E C x", 10)
	steps, err := f.History(f.VP("vp"), f.dest("x"))
	f.ok(err)
	f.want(len(slices.DeleteFunc(steps, func(s Step) bool { return len(s.Zones) == 0 })), "2")
	f.want(f.zoneAccount("vp", "x", 10), "map[changed:1 pending:2]")
}

func TestTheHopsThatAMovesTraceCarriedAreInQuestion(t *testing.T) {
	f, _ := failB(t)
	f.check("z", 1, "A", 15)
	f.carrying("A E C D z", 20, 1, 4)
	f.carrying("A E C D z", 21, 1, 4)
	f.want(f.question("z"), "[1 4]")
	f.trace("A E C D z", 30)
	f.want(f.question("z"), "[]")
	f.carrying("A E C D z", 40, 1, 4) // it renews the route's time
	f.want(f.question("z"), "[1 4]")
	f.carrying("A E C D z", 50, 2, 3)
	f.want(f.question("z"), "[2 3]")
	f.carrying("A E C D z", 51, 1, 3) // the two make one look
	f.want(f.question("z"), "[3]")
}

func TestAnIncidentsUndoDoubtsEveryChangeSinceItBegan(t *testing.T) {
	for background, want := range map[bool]string{false: "[fresh suspected suspected]", true: "[fresh fresh suspected]"} {
		f, _ := failB(t)
		f.load("vp", "A B t")
		f.apply(Entry{Records: []route.Record{record("vp", "A F u", -60)}})
		for i, hops := range []string{"A G u", "A G v", "A G t"} {
			f.decide(Decisions{Fates: []Fate{{f.twice(hops, []int{-25, 15, 25}[i]).Change.Key, Correction, 0}}})
		}
		f.undo(1, 1, 60)
		f.trace("A G v", 70)
		f.trace("A G t", 70)
		f.apply(Entry{Now: second(100), Decisions: &Decisions{Events: []EventUpdate{{ID: 1, Round: 2, Left: reached("B").Hops}}}})
		f.restart()
		f.apply(Entry{Now: second(120), Decisions: &Decisions{Events: []EventUpdate{{ID: 1, Round: 2, Close: event.Undone, Background: background}}}})
		f.apply(Entry{Heard: []Heard{{VP: "vp", At: f.now}}})
		f.want(f.stalenesses("u v t"), want)
	}
}

func TestSuspicionsDoNotPileUpWhereNothingIsProbed(t *testing.T) {
	f := newFixture(t)
	var routes []string
	for i := range 2 * smallestBatch {
		routes = append(routes, fmt.Sprint("A B 10.1.0.", i))
	}
	f.load("vp", append(routes, "A B x")...)
	many, vp := roaring.Flip(roaring.New(), 0, 2*smallestBatch), f.VP("vp")
	for i := range 100 {
		for j, paths := range []*roaring.Bitmap{many, f.paths("x")} {
			u := EventUpdate{ID: event.ID(2*i + j + 1), Round: 1, Moves: []Move{{VP: "vp", To: ledger.Offline, Paths: paths}}, Close: event.Settled}
			f.apply(Entry{Now: second(600 * i), Decisions: &Decisions{Events: []EventUpdate{u}}})
		}
	}
	f.want([]any{len(vp.suspicions.batches), len(vp.suspicions.of(f.dest("x"), route.Route{})), vp.Doubted().GetCardinality()}, "[3 16 129]")
	f.trace("A B x", 60_000)
	f.want(f.stalenesses("x"), "[fresh]")
}

func TestATraceFromBeforeAReportDoesNotAnswerIt(t *testing.T) {
	f, _ := failB(t)
	f.twice("A B F w", 20)
	f.label(ledger.Changed, "w")
	f.want(f.question("w"), "[1 2 3 4]")
	f.trace("A B F w", 21)
	f.want(f.stalenesses("w"), "[fresh]")
}

func TestOneEventsTraceDoesNotAnswerAnothersReport(t *testing.T) {
	f, _ := failB(t)
	f.trace("A E C x", 12)
	f.update(EventUpdate{ID: 2, Round: 1, Began: second(5), Moves: []Move{f.moves(ledger.Changed, "x")}})
	f.want(f.question("x"), "[1 2 3 4]")
}

func TestARouteThatAnEventMayHaveGarbledIsNotCurrentWhileItIsOpen(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C v", "A B C w", "A B C x", "A B C y", "A B C z")
	for at := 5; at <= 6; at++ {
		f.traceOf("x", route.Trace{Route: routetest.Ending("A", route.Dark), At: second(at)})
		f.trace("A E F E C y", at)
		f.trace("A E E C z", at)
		f.traceOf("v", route.Trace{Route: routetest.Ending("A E F E", route.Loop), At: second(at)})
		f.traceOf("w", route.Trace{Route: routetest.Ending("A E", route.Unreachable), At: second(at)})
		f.label(ledger.Changed, "v w x y z")
	}
	f.want(f.stalenesses("v w x y z"), "[suspected suspected suspected suspected fresh]")
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Settled, Background: true}) // an incident that settles so soon leaves doubts
	f.want(f.stalenesses("v w x y z"), "[fresh fresh suspected fresh fresh]")
	f.want(f.stalenessAt(3600), "fresh")
}

func TestAProbeFromBeforeTheRoundProvesNothingInIt(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x", "A B y")
	f.trace("A E x", 10)
	f.trace("A E y", 10)
	f.check("y", 2, "E", 21)
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(20), Left: reached("B").Hops, Moves: []Move{f.moves(ledger.Changed, "x y")}})
	f.want([]any{f.served(&event.Event{ID: 1}), f.stalenesses("x")}, "[inferred_changed: A B x > A E x; changed: A B y > A E y [suspected]]")
	f.restart()
	f.trace("A E x", 30)
	f.want([]any{f.Event(1).Counts[ledger.Changed], f.stalenesses("x")}, "[2 [fresh]]")
}

func TestALateAndFullTraceVerifiesAStay(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B w", "A B x", "A B y", "A B z")
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Moves: []Move{f.moves(ledger.InferredUnchanged, "w x y z")}})
	f.trace("A B w", 20)
	f.trace("A E z", 20)
	f.carrying("A B x", 60, 2)
	f.trace("A B y", 60)
	f.trace("A E z", 60)
	f.want(f.Event(1).Account(f.VP("vp")).Paths(ledger.Unchanged), f.paths("y").String())
}

func TestARouteThatEndsInAGapIsNeverKnownToHaveStayed(t *testing.T) {
	f := newFixture(t)
	gap := route.Trace{Route: routetest.Ending("A B", route.Gap), At: second(0)}
	f.apply(Entry{Now: start, Records: []route.Record{{VP: "vp", Dest: addr("x"), Trace: gap, OwnFlow: true}}})
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Moves: []Move{f.moves(ledger.InferredUnchanged, "x")}})
	gap.At = second(60)
	f.traceOf("x", gap)
	f.want(f.Event(1).Account(f.VP("vp")).Paths(ledger.InferredUnchanged), f.paths("x").String())
}

// loadAlike gives "vp" many paths by A B C, and returns the name of each one's destination.
func (f *fixture) loadAlike(paths int) func(int) string {
	dest := func(i int) string { return fmt.Sprintf("10.1.%d.%d", i/256, i%256) }
	var routes []string
	for i := range paths {
		routes = append(routes, "A B C "+dest(i))
	}
	f.load("vp", routes...)
	return dest
}
