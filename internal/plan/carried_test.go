package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// Both detours keep the length, so a remap of the second finds no sign that the first has ended.
func TestANewRouteCarriesNoHopOfAnotherEventsEndedDetour(t *testing.T) {
	for _, gap := range []time.Duration{0, second, 4 * second} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			play(t, setup{layout: forkWith("w1 w2", "w1 w2 k1 k2 k3 k4 m1"), dests: 600, budget: 50}, func(w *world) {
				w.run(warmUp)
				undo := w.reroute(everywhere, "m1", "m2")
				id := w.awaitEvent(10*second, 1)
				w.run(time.Minute)
				undo()
				w.run(gap)
				w.reroute(everywhere, "w1", "d1")
				w.awaitStatus(time.Minute, id, event.Undone)
				w.run(30 * second)
				for p := range w.paths(west) {
					for _, step := range w.history(p) {
						if r := step.Trace.Route; r.Crosses(w.hop("d1")) && r.Crosses(w.hop("m2")) {
							w.Fatalf("%v has a route that no packet took\n%s\n%s", p, w.story(p), w)
						}
					}
				}
			})
		})
	}
}
