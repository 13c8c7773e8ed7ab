package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestTheLoopsThatARepairBeginsWithAreNoEvent(t *testing.T) {
	play(t, setup{dests: 600, shards: 2}, func(w *world) {
		id, _ := w.westEvent()
		w.run(time.Minute)
		w.reroute(everywhere, "d3", "loop")
		w.run(12 * second)
		w.restoreWays()
		w.awaitStatus(30*second, id, event.Undone)
		w.run(40 * second)
		w.wantEvents(1)
		w.failWest()
		w.awaitStatus(20*second, id, event.Open)
	})
}

func TestALoopOnADetourIsShownIfItLasts(t *testing.T) {
	play(t, setup{dests: 600, shards: 2}, func(w *world) {
		w.westEvent()
		w.run(time.Minute)
		w.reroute(everywhere, "d3", "loop")
		w.awaitReach(5*second, w.awaitEvent(30*second, 2), west)
	})
}

func TestPathsThatAnEventMissedMakeNoEventWhenTheyReturn(t *testing.T) {
	missAndReturn(t, 0)
}

func TestMissedPathsThatShareNothingWithTheirEventMakeNoEventEither(t *testing.T) {
	missAndReturn(t, 1)
}

func missAndReturn(t *testing.T, origin int) {
	// They are one origin's, and leave one by one, too slowly for a roll call.
	missed := func(p path) bool { return p.origin() == origin && fromAms(p) }
	layout := func(p path) string {
		if missed(p) {
			return strings.NewReplacer("w1 w2", "m1 m2", "e1 e2", "m1 m2").Replace(fork(p))
		}
		return fork(p)
	}
	play(t, setup{layout: layout, dests: 200, shards: 2}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		id := w.awaitEvent(5*second, 1)
		w.run(2 * time.Minute)
		for p := range w.paths(missed) {
			w.reroute(func(o path) bool { return o == p }, "m1 m2", "n1 n2 n3")
			w.run(20 * second)
		}
		w.wantEvents(1)
		w.restoreWays()
		undo := w.reroute(missed, "m1 m2", "n1 n2 n3")
		w.awaitStatus(20*second, id, event.Undone)
		w.run(20 * second)
		undo()
		w.run(time.Minute)
		w.awaitTrueRoutes(0)
		w.wantEvents(1)
		w.reroute(missed, "m1 m2", "n1 n2 n3")
		w.awaitReach(20*second, w.awaitEvent(30*second, 2), missed)
	})
}

func TestABlackHoleThatIsRoutedRoundAfterSomeRefusalsIsOneEvent(t *testing.T) {
	for name, s := range smallWorlds {
		t.Run(name, func(t *testing.T) {
			play(t, s, func(w *world) {
				w.awaitTrueRoutes(time.Minute)
				w.run(warmUp)
				w.reroute(everywhere, "x1", "drop")
				id := w.awaitEvent(30*second, 1)
				w.run(35 * second)
				w.reroute(everywhere, "w2", "deny")
				w.run(2 * second)
				w.restoreWays()
				w.reroute(everywhere, "w1 w2 x1", "d1 d2 z1")
				w.run(time.Minute)
				w.wantEvents(1)
				w.awaitReach(0, id, west)
			})
		})
	}
}

func TestAnOutageIsNotUndoneWhileAFairPartOfItLasts(t *testing.T) {
	for _, way := range []string{"drop", "deny"} {
		t.Run(way, func(t *testing.T) {
			play(t, setup{dests: 400, shards: 2}, func(w *world) {
				w.run(warmUp)
				mend := w.reroute(everywhere, "w2", way)
				id := w.awaitEvent(30*second, 1)
				w.run(30 * second)
				mend()
				mend = w.reroute(func(p path) bool { return (p.dest+p.origin()/2)%4 == 0 }, "w2", way)
				w.run(time.Minute)
				if e := w.event(id); e.Status != event.Open || e.Round > 1 {
					w.Fatalf("the outage was closed\n%s", w)
				}
				mend()
				w.awaitStatus(25*second, id, event.Undone)
			})
		})
	}
}

func TestAnEventThatIsHalfUndoneKeepsNoOtherOpen(t *testing.T) {
	play(t, setup{vps: 1, dests: 1000, budget: 40}, func(w *world) {
		w.run(warmUp)
		mend := w.failWest()
		id := w.awaitEvent(30*second, 1)
		w.run(time.Minute)
		w.reroute(func(p path) bool { return p.dest%2 == 0 }, "e1", "f1")
		mendHalf := w.reroute(everywhere, "e1", "f1")
		w.awaitEvent(30*second, 2)
		w.run(30 * second)
		mendHalf()
		w.run(20 * second)
		mend()
		w.awaitStatus(40*second, id, event.Undone)
	})
}

func TestPathsThatGoBackIntoAHoleAreNoFailureOfTheirDetour(t *testing.T) {
	for name, s := range smallWorlds {
		t.Run(name, func(t *testing.T) {
			play(t, s, func(w *world) {
				w.awaitTrueRoutes(time.Minute)
				w.run(warmUp)
				heal := w.reroute(everywhere, "w2", "w2 drop")
				id := w.awaitEvent(30*second, 1)
				w.run(25 * second)
				reopen := w.reroute(everywhere, "w1 w2 drop x1", "d1 d2 z1")
				w.run(70 * second)
				reopen()
				w.run(70 * second)
				w.wantEvents(1)
				w.awaitStatus(0, id, event.Open)
				heal()
				w.awaitStatus(30*second, id, event.Undone)
			})
		})
	}
}

func TestAnOutageOfTwoLinksGoesOnWhenOneIsMended(t *testing.T) {
	play(t, setup{layout: withNeighbour(func(p path) bool { return !west(p) }), dests: 400, shards: 2}, func(w *world) {
		w.run(warmUp)
		mend, mendOther := w.reroute(everywhere, "w2", "drop"), w.reroute(everywhere, "w8", "drop")
		w.awaitEvent(30*second, 1)
		w.run(40 * second)
		shown := len(w.events())
		mend()
		w.run(25 * second)
		w.awaitOpen(0, func(p path) bool { return !west(p) })
		mendOther()
		w.await(30*second, "no event is open", func() bool { return len(w.openEvents()) == 0 })
		w.wantEvents(shown)
	})
}
