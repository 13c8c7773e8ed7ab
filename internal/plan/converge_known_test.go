//go:build knownissues

package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// The link from w1 to w2 fails for good. Packets go back to a1 until that has learnt the way round.
func TestALoopWhileRoutersConvergeIsNotCalledMended(t *testing.T) {
	play(t, setup{dests: 300}, func(w *world) {
		w.run(warmUp)
		converge := w.reroute(everywhere, "w2", "loop")
		w.run(8 * second)
		converge()
		w.reroute(everywhere, "w1", "d1")
		w.run(time.Minute)
		for _, e := range w.events() {
			if e.Status == event.Undone && !e.RepairUnseen {
				w.Fatalf("event %d is undone, though no path is back\n%s", e.ID, w)
			}
		}
	})
}
