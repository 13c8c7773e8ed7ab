package shard

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAnUndoDoubtsADetourThatWasNeverSeenAsAChange(t *testing.T) {
	imported := func(f *fixture) { f.apply(Entry{Records: []route.Record{record("vp", "A E C u", 1)}}) }
	for name, play := range map[string]func(*fixture){
		"a stale import": func(f *fixture) { imported(f); f.twice("A E C u", 20); f.undo(1, 1, 60) },
		"saved late":     func(f *fixture) { imported(f); f.undo(1, 1, 60); f.twice("A E C u", 20) },
		"a first route": func(f *fixture) {
			f.apply(Entry{Tracking: &Tracking{Add: []route.Addr{addr("u")}}})
			f.twice("A E C u", 20)
			f.undo(1, 1, 60)
		},
		"of a path that was only inferred to have moved": func(f *fixture) {
			imported(f)
			f.label(ledger.InferredChanged, "u")
			f.twice("A E C u", 20)
			f.undo(1, 1, 60)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := failB(t)
			play(f)
			f.restart()
			f.want([]any{f.stalenesses("u v"), f.question("u")}, "[[suspected fresh] [1 2 3 4]]")
			f.trace("A E C u", 70)
			f.want(f.stalenesses("u"), "[fresh]")
		})
	}
}

func TestABackgroundUndoDoubtsWhatWasTracedToItsOwnDestinations(t *testing.T) {
	f := newFixture(t)
	f.load("other", "G B x")
	f.load("vp", "A E x", "A E y")
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Moves: []Move{{VP: "other", To: ledger.InferredChanged, Paths: f.paths("x")}}})
	f.trace("A E x", 20)
	f.trace("A E y", 20)
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone, Background: true})
	f.want(f.stalenesses("x y"), "[suspected fresh]")
}

func TestAnUndoLiftsNoDoubtOnWhatADetoursTraceCarried(t *testing.T) {
	f, _ := failB(t)
	f.carrying("A E C y", 20, 3)
	f.undo(1, 1, 60)
	f.carrying("A B C y", 70, 3)
	f.want(f.question("y"), "[3]")
}

// The link may have been up while the trace ran, and down again for the check.
func TestALaterCheckDoesNotVouchForAFlappingHopThatATraceCarried(t *testing.T) {
	f, _ := failB(t)
	f.trace("A E C x", 12)
	f.carrying("A E C x", 30, 1, 2)
	f.restart()
	f.check("x", 1, "A", 50)
	f.check("x", 2, "E", 50)
	f.want([]any{f.stalenesses("x"), f.VP("vp").Question(f.dest("x")).Untraced}, "[[suspected] true]")
	f.carrying("A E C x", 60, 1, 2)
	f.check("x", 2, "E", 61)
	f.check("x", 1, "A", 80)
	f.want(f.stalenesses("x"), "[fresh]")
}

func TestNorForOneThatOnlyChecksHaveSeenFlap(t *testing.T) {
	for _, differedAt := range []int{20, 40} {
		f, _ := failB(t)
		f.trace("A E C x", 12)
		story := []func(){func() { f.check("x", 3, "D", differedAt) }, func() { f.carrying("A E C x", 30, 3) }}
		if differedAt > 30 {
			slices.Reverse(story)
		}
		story[0]()
		story[1]()
		f.check("x", 3, "C", 50)
		f.want(f.stalenesses("x"), "[suspected]")
		f.trace("A E C x", 60)
		f.want(f.stalenesses("x"), "[fresh]")
	}
}

func TestWhatWasTracedWhileAnEventFormedIsInDoubtOnceItIsShown(t *testing.T) {
	for name, show := range map[string]Decisions{
		"by itself":          {Shown: []event.ID{1}},
		"as part of another": {Events: []EventUpdate{{ID: 1, Round: 1, Close: event.Merged, Into: 2, Unshown: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := failB(t)
			f.update(EventUpdate{ID: 2, Round: 1, Began: second(5)})
			f.trace("A E C x", 12)
			f.want(f.stalenesses("x"), "[fresh]")
			f.apply(Entry{Now: second(15), Decisions: &show})
			f.want(f.stalenesses("x v"), "[suspected fresh]")
			f.trace("A E C x", 16)
			f.want(f.stalenesses("x"), "[fresh]")
		})
	}
}

// A round's first sign comes some seconds after its cause.
func TestAnImportFromJustBeforeARoundsFirstSignIsInDoubtAfterItsUndo(t *testing.T) {
	for _, savedLate := range []bool{false, true} {
		f, _ := failB(t)
		cut := route.Record{VP: "vp", Dest: addr("w"), Trace: route.Trace{Route: routetest.Ending("A", route.Gap), At: second(7)}}
		story := []func(){func() { f.apply(Entry{Records: []route.Record{cut}}) }, func() { f.undo(1, 1, 60) }}
		if savedLate {
			slices.Reverse(story)
		}
		story[0]()
		story[1]()
		f.want(f.stalenesses("w v"), "[suspected fresh]")
	}
}

func TestAnUndoDoubtsADetourThatWasDiscoveredBeforeItsFirstSign(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.apply(Entry{Tracking: &Tracking{Add: []route.Addr{addr("u"), addr("v")}}})
	f.twice("A F v", 10)
	f.twice("A E u", 20)
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(200)})
	f.apply(Entry{Now: second(260), Decisions: &Decisions{Events: []EventUpdate{{ID: 1, Round: 1, Close: event.Undone, Joined: reached("E").Hops}}}})
	f.want(f.stalenesses("u v"), "[suspected fresh]")
}
