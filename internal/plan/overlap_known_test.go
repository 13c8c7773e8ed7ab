//go:build knownissues

package plan_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The west's event is too large to verify. The second one then takes some origins of both sides, and by itself has them all within 90 s.
func TestALaterEventFindsThePathsThatAnEarlierOneOnlyInfers(t *testing.T) {
	drawn := func(p path) bool { return p.origin()%50 < 2 }
	play(t, setup{dests: 12000, budget: 40}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		w.awaitReach(time.Minute, w.awaitEvent(30*second, 1), west)
		w.reroute(drawn, "x1", "n1")
		w.reroute(drawn, "y1", "n1")
		w.awaitReach(2*time.Minute, w.awaitEvent(time.Minute, 2), drawn)
	})
}

func TestHolesOnTwoBranchesOfOneASAreTwoEvents(t *testing.T) {
	branches := func(p path) string {
		return fmt.Sprintf("v-%s a1 w0 w%d w%d x-%d", p.vp, p.origin()%3+1, p.origin()%3+5, p.origin())
	}
	play(t, setup{layout: branches, dests: 1200, budget: 30}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w5", "drop")
		w.awaitEvent(time.Minute, 1)
		w.run(25 * second)
		w.reroute(everywhere, "w6", "drop")
		w.awaitEvent(90*second, 2)
	})
}

func TestThePathsThatAPartialRepairLeavesAwayAreNoNewEvent(t *testing.T) {
	play(t, setup{dests: 600, shards: 2}, func(w *world) {
		_, undo := w.westEvent()
		w.run(time.Minute)
		undo()
		w.reroute(func(p path) bool { return p.origin()%20 == 0 }, "w1 w2", "d1 d2 d3")
		w.run(time.Minute)
		w.wantEvents(1)
	})
}

// Only one western origin lies behind the link that fails second.
func TestASmallFailureOnALargeOpenEventsPathsIsShown(t *testing.T) {
	layout := func(p path) string { return strings.Replace(fork(p)+" ", "x1 x-0 ", "x1 q1 q2 x-0", 1) }
	play(t, setup{layout: layout, dests: 4000, vps: 6, budget: 40}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		w.awaitReach(time.Minute, w.awaitEvent(30*second, 1), west)
		w.run(10 * second)
		w.reroute(everywhere, "q1", "q3")
		w.awaitEvent(2*time.Minute, 2)
	})
}
