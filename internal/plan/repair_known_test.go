//go:build knownissues

package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAThirdWayThatALinksRepairTakesForSecondsIsNoEvent(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		w.westEvent()
		w.run(time.Minute)
		w.reroute(everywhere, "d2", "f1 f2")
		w.run(12 * second)
		w.restoreWays()
		w.run(time.Minute)
		w.wantEvents(1)
	})
}

func TestALinkIsSeenMendedThoughALaterChangeKeepsItsPathsAway(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		id, mend := w.westEvent()
		w.run(time.Minute)
		w.reroute(everywhere, "a1 d1 d2 d3", "b1 b2")
		w.reroute(everywhere, "a1 w1 w2", "b1 b2")
		w.run(time.Minute)
		mend()
		w.awaitStatus(40*second, id, event.Undone)
	})
}
