package plan_test

import (
	"testing"
	"time"
)

func TestPathsThatWereTracedJustBeforeProbingStoppedAreInTheEventThatFollows(t *testing.T) {
	playStoppages(t, []time.Duration{15 * second, 5 * time.Minute}, func(w *world, stop func()) {
		w.warmedUp()
		w.reroute(everywhere, "w2", "drop")
		failed := w.now
		w.await(30*second, "the first changes", func() bool { return w.changesSince(failed) >= 3 })
		stop()
		id := w.awaitEvent(30*second, 1)
		w.awaitReach(time.Minute, id, west)
		w.awaitVerified(time.Minute, id, west)
		w.wantEvents(1)
	})
}

// Every path is traced meanwhile, so no probe differs afterwards.
func TestAFailureWhileThePoolIsAwayIsAnEventOnItsReturn(t *testing.T) {
	play(t, small, func(w *world) {
		w.warmedUp()
		w.cutOffPool(true)
		w.failWest()
		w.run(2 * time.Minute)
		w.cutOffPool(false)
		w.awaitVerified(time.Minute, w.awaitEvent(30*second, 1), west)
		w.wantEvents(1)
	})
}
