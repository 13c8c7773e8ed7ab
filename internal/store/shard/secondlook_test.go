package shard

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func (f *fixture) refused(hops string, at int) {
	f.traceOf("x", route.Trace{Route: routetest.Ending(hops, route.Unreachable), At: second(at)})
}

func (f *fixture) stalenessAt(at int) Staleness {
	f.apply(Entry{Now: second(at), Heard: []Heard{{VP: "vp", At: second(at)}}})
	return f.stalenesses("x")[0]
}

func TestOneTraceDoesNotMakeANewRouteCurrent(t *testing.T) {
	f, _ := failB(t)
	f.trace("A E F D z", 20) // E is from before a router switched, and F from after
	f.restart()
	f.want(f.question("z"), "[1 2 3 4 5]")
	f.label(ledger.Changed, "z")
	f.trace("A G F D z", 25)
	f.want(f.stalenesses("z"), "[suspected]")
	f.trace("A G F D z", 30)
	f.want(f.stalenesses("z"), "[fresh]")
}

func TestOnlyARouteThatThePathSurelyHadNeedsNoSecondLook(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.carrying("A E x", 20, 1)
	f.want(f.question("x"), "[1 2 3]")
	f.trace("A B x", 40)
	f.want(f.question("x"), "[]")
	f.twice("A E x", 60)
	f.trace("A F x", 80)
	f.trace("A E x", 100)
	f.want(f.question("x"), "[]")
	f.trace("A F x", 120)
	f.want(f.question("x"), "[1 2 3]")
	for _, at := range []int{140, 180} {
		f.refused("A", at)
		f.want(f.question("x"), "[1]")
		f.refused("A", at+1)
		f.trace("A B x", at+20)
	}
}

func TestOnlyATraceShowsHowFarAwayTheEndIs(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.trace("A E * x", 20)
	f.carrying("A F G * x", 25, 5)
	f.carrying("A F G * x", 26, 5)
	f.check("x", 5, "x", 27)
	f.want(f.question("x"), "[4]")
	f.trace("A F G * x", 30)
	f.want(f.stalenesses("x"), "[fresh]")
}

// The path is traced back in some rounds, and meets converging routers in some, and triage makes anything of it.
func TestAnUndoDoubtsTheDetourOfALongFlap(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.load("vp", "A B C x")
		triage := func() {
			for _, c := range f.Undecided() {
				f.decide(Decisions{Fates: []Fate{{c.Key, rapid.SampledFrom([]FateKind{InEvent, Undo, Correction}).Draw(t, "fate"), 1}}})
			}
		}
		for round := 1; round <= 2*longestCourse; round++ {
			at := 50 * round
			if rapid.Bool().Draw(t, "converging") {
				f.refused("A B", at)
			}
			f.refused("A", at+2)
			f.refused("A", at+3)
			triage()
			f.update(EventUpdate{ID: 1, Round: round, Began: second(at + 1), Moves: []Move{f.moves(ledger.Changed, "x")}})
			f.refused("A", at+10)
			f.undo(1, round, at+20)
			f.want(slices.Contains(f.question("x"), 2), "true")
			if rapid.Bool().Draw(t, "traced back") {
				f.trace("A B C x", at+30)
				triage()
			}
		}
	})
}

func TestAReplyJustAfterAnUndoDoesNotMakeTheDetourCurrent(t *testing.T) {
	f, _ := failB(t)
	f.undo(1, 1, 60)
	f.trace("A E C x", 61)
	f.twice("A E C D z", 61)
	f.want([]any{f.question("x"), f.question("z")}, "[[2] [1 2 3 4 5]]")
}

func TestChecksAloneDoNotAnswerAnUndo(t *testing.T) {
	f, _ := failB(t)
	f.twice("A G v", 20)
	f.undo(1, 1, 60)
	f.check("v", 2, "G", 70)
	f.want(f.question("v"), "[1 2 3]")
}

func TestAnUndoneDetourIsNotCurrentUntilItHasLasted(t *testing.T) {
	f, _ := failB(t)
	f.undo(1, 1, 60)
	f.trace("A E C x", 100) // the link is down again, and nobody has noticed
	f.twice("A G v", 100)
	f.restart()
	f.want(f.stalenesses("x v"), "[suspected fresh]")
	f.want(f.stalenessAt(1000), "fresh")
}

func TestARouteThatBrokeLatelyIsCurrentOnlyJustAfterATrace(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.refused("A", 10)
	f.refused("A", 20)
	f.want([]any{f.stalenessAt(25), f.stalenessAt(30), f.stalenessAt(3600)}, "[fresh suspected fresh]")
}

func TestABackgroundEventsUndoDoubtsTheChangesToItsDestinations(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x", "A B y")
	f.load("other", "P Q x")
	f.update(EventUpdate{ID: 1, Round: 1, Left: reached("Q").Hops, Moves: []Move{{VP: "other", To: ledger.InferredChanged, Paths: f.paths("x")}}})
	f.twice("A E x", 10)
	f.twice("A E y", 10)
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone, Background: true})
	f.want(f.stalenesses("x y"), "[suspected fresh]")
}

func TestChecksAloneDoNotMakeAReportedPathCurrent(t *testing.T) {
	f, _ := failB(t)
	f.label(ledger.InferredUnchanged, "z")
	for i, hop := range []string{"A", "B", "C", "D", "z"} { // B may be from a lull, and the rest from the detour
		f.check("z", uint8(i+1), hop, 20+10*i)
	}
	f.trace("A B C y", 70)
	f.want([]any{f.question("z"), f.question("y"), f.VP("vp").Question(f.dest("z")).Untraced}, "[[1 2 3 4 5] [1 2 3 4] true]")
	f.trace("A B C D z", 80)
	f.want(f.stalenesses("z"), "[fresh]")
}

func TestAStayIsNotVerifiedWhereAnotherEventMayHaveHadThePath(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x", "A C y")
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(5), Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	f.update(EventUpdate{ID: 2, Round: 1, Began: second(10), Moves: []Move{f.moves(ledger.InferredUnchanged, "x y")}})
	f.undo(1, 1, 60)
	f.trace("A B x", 70)
	f.trace("A C y", 70)
	f.update(EventUpdate{ID: 2, Round: 1, Moves: []Move{f.moves(ledger.Unchanged, "x")}})
	f.want(f.Event(2).Account(f.VP("vp")).Paths(ledger.Unchanged), f.paths("y").String())
}

func TestAnUnshownRoundsEarlyProofsDoNotPassInAMerge(t *testing.T) {
	f, _ := failB(t)
	f.update(EventUpdate{ID: 2, Round: 1, Began: second(11)})
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Merged, Into: 2, Unshown: true})
	f.restart()
	changed := func() any { return f.Event(2).Account(f.VP("vp")).Paths(ledger.Changed) }
	f.want(changed(), f.paths("y").String())
	f.trace("A E C x", 20)
	f.want(changed(), f.paths("x y").String())
}

func TestALateTraceAcrossALeadListsItsPathAtOnce(t *testing.T) {
	f, _ := failB(t)
	f.trace("A B v", 5)
	f.want(f.Event(1).Account(f.VP("vp")).State(f.dest("v")), "superseded")
}

// A route that grows for a moment as a trace ends has its last router answer once more.
func TestAHopThatATraceFindsASecondTimeBeyondAGapIsInQuestion(t *testing.T) {
	f := trackingXY(t)
	for i, hops := range []string{"A B", "A B B"} {
		f.result(probe.Result{Dest: addr("x"), At: second(10 * (i + 1)), Trace: &route.Trace{Route: routetest.Ending(hops, route.Gap)}})
	}
	f.want([]any{f.stalenesses("x"), f.question("x")}, "[[suspected] [3]]")
	f.check("x", 3, "B", 30)
	f.want(f.stalenesses("x"), "[fresh]")
}
