package plan_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// The budget leaves most paths stored where the first round had put them.
func TestTheFailureOfALaterRoundsDetourEndsWithIt(t *testing.T) {
	for _, earlier := range []string{"d1 d2", "loop"} {
		for _, elect := range []bool{false, true} {
			t.Run(fmt.Sprint("after ", earlier, ", election ", elect), func(t *testing.T) {
				play(t, setup{dests: 600, budget: 60, shards: 2}, func(w *world) {
					w.run(warmUp)
					w.reroute(everywhere, "w1 w2", earlier)
					first := w.awaitEvent(20*second, 1)
					w.run(2 * time.Minute)
					w.restoreWays()
					w.awaitStatus(30*second, first, event.Undone)
					w.run(15 * second)
					w.reroute(everywhere, "w1 w2", "d1 d2")
					w.run(35 * second)
					if w.reroute(everywhere, "d1 d2", "f1 f2 f3"); elect {
						w.outage(8 * second)
					}
					w.run(30 * second)
					w.restoreWays()
					w.await(45*second, "no event is open", func() bool {
						return !slices.ContainsFunc(w.events(), func(e *event.Event) bool { return e.Status == event.Open })
					})
				})
			})
		}
	}
}
