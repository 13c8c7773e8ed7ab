package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// A router drops the packets on two of its links. One is the east's, and only the west's detour brings paths to the other.
// Some of the west's ways home cross the first.
func TestAHoleThatADetourBroughtPathsToEndsWhenItHeals(t *testing.T) {
	layout := func(p path) string {
		if west(p) {
			return fmt.Sprintf("v-%s a1 w1 w2 e2 x1 x-%d", p.vp, p.origin())
		}
		return fork(p)
	}
	for size, s := range smallWorlds {
		for _, wait := range []time.Duration{8 * second, 40 * second} {
			t.Run(fmt.Sprint(size, "/", wait), func(t *testing.T) {
				s.layout = layout
				play(t, s, func(w *world) {
					w.awaitTrueRoutes(2 * time.Minute)
					w.run(20 * second)
					mend := w.reroute(everywhere, "w1 w2 e2", "d1 d2")
					first := w.awaitEvent(40*second, 1)
					w.run(wait)
					w.reroute(west, "d2", "drop")
					w.reroute(func(p path) bool { return !west(p) }, "e2", "drop")
					w.run(40 * second)
					mend()
					w.awaitStatus(40*second, first, event.Undone)
					w.awaitOpen(0, func(p path) bool { return !west(p) })
					w.restoreWays()
					w.awaitCalm(2 * time.Minute)
				})
			})
		}
	}
}

// One event has both faults, and the end of the hole leads through one of its sites.
func TestAHoleBehindAnAddedHopLeavesNoEventOpen(t *testing.T) {
	play(t, smallWorlds["discovered"], func(w *world) {
		w.awaitTrueRoutes(2 * time.Minute)
		w.run(20 * second)
		mend := w.reroute(everywhere, "w2", "d1 w2")
		w.run(20 * second)
		mend()
		w.run(2 * second)
		mend = w.reroute(everywhere, "w2", "d1 w2")
		w.run(20 * second)
		heal := w.reroute(west, "w2", "drop")
		w.run(30 * second)
		heal()
		w.run(30 * second)
		mend()
		w.run(time.Minute)
		w.awaitCalm(100 * second)
	})
}

// A shift takes some of the paths on a detour to a hop of their way home. When the link is mended, all the others answer from there too.
func TestPathsThatGoHomeAreNotTakenForAShiftOnTheirDetour(t *testing.T) {
	shifted := func(p path) bool { return p.origin()%6 == 0 }
	play(t, setup{dests: 6000, budget: 60}, func(w *world) {
		w.run(warmUp)
		mend := w.reroute(everywhere, "w1 w2 x1", "d1 d2 z1")
		w.awaitEvent(20*second, 1)
		w.run(45 * second)
		w.reroute(shifted, "d2 z1", "d2 x1")
		shift := w.awaitEvent(time.Minute, 2)
		w.run(15 * second)
		mend()
		for range 20 {
			w.run(second)
			if wrong, ok := w.first(func(p path) bool { return !shifted(p) && w.state(shift, p).Reported() }); ok {
				w.Fatalf("the shift reports %v\n%s\n%s", wrong, w.story(wrong), w)
			}
		}
	})
}
