package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestTheFailureOfADetourEndsWithTheFirstAndHidesNoLaterOne(t *testing.T) {
	for _, dests := range []int{200, 3000} {
		for _, elect := range []string{"never", "before the repair", "after the repair"} {
			for _, lull := range []time.Duration{10 * second, time.Minute} {
				t.Run(fmt.Sprint(dests, " destinations, election ", elect, ", lull of ", lull), func(t *testing.T) {
					play(t, setup{dests: dests, shards: 2}, func(w *world) {
						electAt := func(when string) {
							if when == elect {
								w.electPool()
								w.elect()
								w.run(5 * second)
							}
						}
						first, mend := w.westEvent()
						w.run(25 * second)
						mendDetour := w.reroute(everywhere, "d2", "f1 f2")
						next := w.awaitEvent(10*second, 2)
						w.run(25 * second)
						electAt("before the repair")
						mend()
						mendDetour()
						w.awaitStatus(30*second, first, event.Undone)
						electAt("after the repair")
						w.awaitStatus(30*second, next, event.Undone)
						w.run(lull)
						w.failWest()
						w.awaitStatus(20*second, first, event.Open)
						w.awaitReach(30*second, first, west)
						w.wantEvents(2)
					})
				})
			}
		}
	}
}

// The detour's link has paths of its own, which it has not got back.
func TestTheFailureOfADetourOutlastsTheFirstWhileItKeepsOtherPathsAway(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		w.run(warmUp)
		mend := w.reroute(everywhere, "w1 w2", "e1 e2")
		first := w.awaitEvent(10*second, 1)
		w.run(25 * second)
		mendDetour := w.reroute(everywhere, "e2", "f1 f2")
		next := w.awaitEvent(10*second, 2)
		w.run(25 * second)
		mend()
		w.awaitStatus(30*second, first, event.Undone)
		w.run(time.Minute)
		w.awaitStatus(0, next, event.Open)
		mend = w.reroute(everywhere, "w1 w2", "e1 f1 f2")
		w.awaitStatus(20*second, first, event.Open)
		w.awaitReach(30*second, first, west)
		mend()
		w.awaitStatus(30*second, first, event.Undone)
		mendDetour()
		w.awaitStatus(30*second, next, event.Undone)
		w.wantEvents(2)
	})
}
