package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// The paths never leave w2, so a trace that has it shows no return. The later event has the first one's paths traced.
func TestADetourThatOnlyAddsHopsIsNotUndoneByALaterEvent(t *testing.T) {
	play(t, setup{dests: 600, shards: 2}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w1 w2", "w1 d1 d2 w2")
		first := w.awaitEvent(30*second, 1)
		w.run(time.Minute)
		w.reroute(everywhere, "x1", "z1")
		w.run(time.Minute)
		if e := w.event(first); e.Status != event.Open || e.Round != 1 {
			w.Fatalf("it was closed while its detour lasted\n%s", w)
		}
		w.restoreWays()
		w.awaitStatus(40*second, first, event.Undone)
	})
}

func TestAnOutageThatPathsOnlyGetRoundIsNotCalledMended(t *testing.T) { bypassHole(t, "d1 d2") }

// The site lies beyond the hole, and checks find the paths there at their old TTL.
func TestAnOutageThatPathsGetRoundByAsManyHopsIsNotCalledMended(t *testing.T) { bypassHole(t, "d1") }

// A repair by a router that does not answer gives the same traces, so the round ends. The link's next failure must not go unreported.
func TestADetourWhoseRouterFallsSilentIsNoRepair(t *testing.T) {
	play(t, setup{dests: 200, budget: 60}, func(w *world) {
		w.run(warmUp)
		mend := w.reroute(everywhere, "w2", "d1")
		id := w.awaitEvent(30*second, 1)
		w.run(60 * second)
		w.reroute(everywhere, "d1", "*")
		for range 18 {
			if w.run(5 * second); w.event(id).Status != event.Open && !w.event(id).RepairUnseen {
				w.Fatalf("it was called mended while its fault lasted\n%s", w)
			}
		}
		mend()
		w.awaitStatus(40*second, id, event.Undone)
		w.run(time.Minute)
		w.wantEvents(1)
		w.reroute(everywhere, "w2", "drop")
		w.awaitOpen(30*second, west)
	})
}

func TestAnOutageThatPathsGetThroughIsCalledMended(t *testing.T) { bypassHole(t, "") }

// bypassHole ends a black hole with a detour, or if there is none with its repair.
func bypassHole(t *testing.T, detour string) {
	play(t, setup{layout: fanIn, dests: 400, shards: 2}, func(w *world) {
		w.run(warmUp)
		w.replaceWayWest("drop")
		hole := w.awaitEvent(30*second, 1)
		w.run(time.Minute)
		if w.restoreWays(); detour != "" {
			w.replaceWayWest(detour)
		}
		if w.awaitStatus(40*second, hole, event.Undone); w.event(hole).RepairUnseen != (detour != "") {
			w.Fatalf("repair_unseen is %t\n%s", w.event(hole).RepairUnseen, w)
		}
	})
}

func TestARepairThatOnlyTracesShowIsSeenThoughItsHostHasJustEnded(t *testing.T) {
	for _, way := range waysOffADetour {
		t.Run(way, func(t *testing.T) {
			play(t, setup{dests: 100, shards: 2}, func(w *world) {
				first, mend := w.westEvent()
				w.run(time.Minute)
				mendHole := w.reroute(everywhere, "x1", way)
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
		})
	}
}

// So few paths turn away after w7 that they are traced and not checked. The prober of the others is away.
func TestPathsThatAreTracedOnTheirOldRoutesAreBack(t *testing.T) {
	layout := func(p path) string {
		if p.vp == "ams" && p.origin()%4 == 0 {
			return fork(p)
		}
		return "v-" + string(p.vp) + " a1 w7 *"
	}
	play(t, setup{layout: layout, dests: 800}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w2", "w5 w6")
		w.reroute(func(p path) bool { return p.dest%5 == 1 }, "w7 *", "w7 w5 w6")
		id := w.awaitEvent(30*second, 1)
		w.run(time.Minute)
		w.agents["ams"].away = true
		w.restoreWays()
		w.awaitStatus(40*second, id, event.Undone)
	})
}

// Both of w1's links fail in turn, so the second event's paths leave w1 too. They are back there once the first link is mended.
func TestAFaultOnADetourIsNotCalledMendedWhenItsPathsGoHomeByItsFirstHop(t *testing.T) {
	play(t, setup{dests: 400, shards: 2}, func(w *world) {
		w.run(warmUp)
		mend := w.reroute(everywhere, "w2", "d1")
		first := w.awaitEvent(30*second, 1)
		w.run(time.Minute)
		w.reroute(everywhere, "w1 d1", "f1 f2")
		next := w.awaitEvent(30*second, 2)
		w.run(time.Minute)
		mend()
		w.awaitStatus(40*second, first, event.Undone)
		if w.awaitStatus(40*second, next, event.Undone); w.event(first).RepairUnseen || !w.event(next).RepairUnseen {
			w.Fatalf("repair_unseen is %t for the link, and %t for its detour\n%s", w.event(first).RepairUnseen, w.event(next).RepairUnseen, w)
		}
	})
}
