//go:build knownissues

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestADetourWhoseRouterFallsSilentIsNoRepair(t *testing.T) {
	play(t, setup{dests: 200, budget: 60}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(everywhere, "w2", "d1")
		id := w.awaitEvent(30*second, 1)
		w.run(60 * second)
		w.reroute(everywhere, "d1", "*")
		for range 18 {
			w.run(5 * second)
			w.awaitStatus(0, id, event.Open)
		}
		undo()
		w.awaitStatus(40*second, id, event.Undone)
		w.wantEvents(1)
	})
}
