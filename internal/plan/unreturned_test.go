package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAFewUnprobedPathsThatARepairLeavesOnTheDetourAreNeverCurrentOnTheirOldRoutes(t *testing.T) {
	play(t, setup{}, func(w *world) {
		few := func(p path) bool { return west(p) && p.dest%200 == 0 }
		id, mend := w.westEvent()
		w.reroute(few, "w1 w2", "d1 d2 d3")
		mend()
		w.awaitStatus(20*second, id, event.Undone)
		for range 30 {
			w.run(second)
			for p := range w.paths(few) {
				if w.current(p) && !w.stored(p).Equal(w.truth(p)) {
					w.Fatalf("%v is current on a route that it has left\n%s", p, w.story(p))
				}
			}
		}
		w.await(5*time.Minute, "the others are current", func() bool {
			_, waits := w.first(func(p path) bool { return !few(p) && !w.current(p) })
			return !waits
		})
	})
}

// Three of the sixteen shards have all the paths, and one router must answer for each.
func TestShardsWithoutVantagePointsLeaveTheirPartOfTheCapToTheChecksAfterAnUndo(t *testing.T) {
	play(t, setup{dests: 6000, budget: 1000, shards: 16}, func(w *world) {
		w.run(warmUp)
		mend := w.failWest()
		id := w.awaitEvent(20*second, 1)
		w.awaitReach(10*second, id, west)
		mend()
		w.awaitStatus(20*second, id, event.Undone)
		w.run(100 * second)
		if p, waits := w.first(func(p path) bool { return !w.current(p) }); waits {
			w.Fatalf("%v is not current\n%s", p, w.story(p))
		}
	})
}
