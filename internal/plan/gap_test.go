package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/shard"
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

// The first leader after the outage rules that the changes do not spread, and is gone before it can make up for that.
func TestPathsThatWereRuledOnBetweenAnOutageAndAnElectionAreInTheEvent(t *testing.T) {
	for _, outage := range []time.Duration{11 * second, 13 * second, 15 * second} {
		t.Run(outage.String(), func(t *testing.T) {
			play(t, small, func(w *world) {
				w.warmedUp()
				w.failWest()
				failed := w.now
				w.await(30*second, "the first change", func() bool { return w.changesSince(failed) >= 1 })
				w.outage(outage)
				w.cutOffPool(true)
				w.run(3500 * time.Millisecond)
				w.elect()
				w.cutOffPool(false)
				w.awaitVerified(time.Minute, w.awaitEvent(30*second, 1), west)
				w.wantEvents(1)
			})
		})
	}
}

func TestAChangeThatWasDismissedWhileNothingWasProbedNamesItsEventLater(t *testing.T) {
	playStoppages(t, []time.Duration{25 * second}, func(w *world, stop func()) {
		w.warmedUp()
		w.failWest()
		failed := w.now
		w.await(30*second, "the first change", func() bool { return w.changesSince(failed) > 0 })
		stop()
		id := w.awaitEvent(30*second, 1)
		w.awaitVerified(time.Minute, id, west)
		w.run(30 * second)
		for p := range w.paths(west) {
			for _, step := range w.history(p) {
				if step.Fate == shard.NotSpreading {
					w.Fatalf("%s", w.story(p))
				}
			}
		}
	})
}
