package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// shiftSome is a change of policy, which moves half of the west's origins.
func (w *world) shiftSome() (event.ID, func(path) bool) {
	shifted := func(p path) bool { return p.origin()%4 == 0 }
	w.run(warmUp)
	w.reroute(shifted, "w1 w2", "d1 d2 d3")
	id := w.awaitEvent(20*second, 1)
	w.run(time.Minute)
	return id, shifted
}

var waysOffADetour = []string{"f1 f2", "deny", "drop"}

func TestTheWaysThatASlowRepairTakesAreNoEvent(t *testing.T) {
	for _, way := range waysOffADetour {
		t.Run(way, func(t *testing.T) {
			play(t, setup{dests: 600, shards: 2}, func(w *world) {
				id, _ := w.shiftSome()
				w.reroute(everywhere, "d2", way)
				w.run(15 * second)
				w.restoreWays()
				w.awaitStatus(30*second, id, event.Undone)
				w.run(40 * second)
				w.wantEvents(1)
			})
		})
	}
}

func TestTheFailureOfASlowEventsDetourIsShownIfItLasts(t *testing.T) {
	for _, way := range waysOffADetour {
		t.Run(way, func(t *testing.T) {
			play(t, setup{dests: 600, shards: 2}, func(w *world) {
				_, shifted := w.shiftSome()
				w.reroute(everywhere, "d2", way)
				w.awaitReach(5*second, w.awaitEvent(30*second, 2), shifted)
			})
		})
	}
}

func TestAFailureBeyondADetourIsShownThoughItsPathsGoHomeMeanwhile(t *testing.T) {
	for _, way := range waysOffADetour {
		t.Run(way, func(t *testing.T) {
			play(t, setup{dests: 600, shards: 2}, func(w *world) {
				_, shifted := w.shiftSome()
				w.reroute(shifted, "x1", way)
				w.run(5 * second)
				w.restoreWays()
				w.reroute(shifted, "x1", way)
				w.awaitOpen(0, shifted)
			})
		})
	}
}

func byTheDetour(p path) bool { return p.origin()%30 == 1 }

// busyDetour has a few of the east's origins always go by the link that the west's detour takes.
var busyDetour = setup{dests: 600, budget: 300, shards: 2, layout: func(p path) string {
	if byTheDetour(p) {
		return "v-" + string(p.vp) + " a1 d1 d2 y1"
	}
	return fork(p)
}}

func TestAHoleIsNoEchoOfARepairThatTakesMostOfItsPathsHome(t *testing.T) {
	play(t, busyDetour, func(w *world) {
		_, mend := w.westEvent()
		w.run(time.Minute)
		w.reroute(everywhere, "d2", "drop")
		w.awaitEvent(20*second, 2)
		mend()
		w.run(20 * second)
		w.awaitOpen(0, byTheDetour)
	})
}

func TestAFailureThatWaitsForARepairIsShownForThePathsThatStayAway(t *testing.T) {
	for _, way := range waysOffADetour {
		t.Run(way, func(t *testing.T) {
			play(t, busyDetour, func(w *world) {
				w.shiftSome()
				w.reroute(everywhere, "d2", way)
				w.run(12 * second)
				w.restoreWays()
				w.reroute(everywhere, "d2", way)
				w.run(30 * second)
				w.awaitOpen(0, byTheDetour)
			})
		})
	}
}

func TestAFailureOfADetourThatItsPathsLeaveIsNotCalledMended(t *testing.T) {
	for _, way := range waysOffADetour {
		t.Run(way, func(t *testing.T) {
			play(t, setup{dests: 400, shards: 2}, func(w *world) {
				first, mend := w.westEvent()
				w.run(30 * second)
				mendDetour := w.reroute(everywhere, "d2", way)
				next := w.awaitEvent(30*second, 2)
				w.run(30 * second)
				mendDetour()
				w.awaitStatus(30*second, next, event.Undone)
				w.run(time.Minute)
				w.reroute(everywhere, "d2", way)
				w.awaitStatus(30*second, next, event.Open)
				w.run(30 * second)
				mend()
				w.awaitStatus(30*second, first, event.Undone)
				w.awaitStatus(40*second, next, event.Undone)
				if w.event(first).RepairUnseen || w.event(next).Rounds[0].RepairUnseen || !w.event(next).RepairUnseen {
					w.Fatalf("only the last round's repair was not seen, and they say otherwise\n%s", w)
				}
			})
		})
	}
}

func TestARepairThatPathsGetThroughIsSeenThoughTheirHostHasJustEnded(t *testing.T) {
	play(t, setup{dests: 400, shards: 2}, func(w *world) {
		first, mend := w.westEvent()
		w.run(30 * second)
		mendHole := w.reroute(everywhere, "x1", "x1 drop")
		hole := w.awaitEvent(40*second, 2)
		w.run(30 * second)
		mend()
		w.awaitStatus(40*second, first, event.Undone)
		w.run(10 * second)
		mendHole()
		if w.awaitStatus(30*second, hole, event.Undone); w.event(hole).RepairUnseen {
			w.Fatalf("its fault is said to last\n%s", w)
		}
	})
}
