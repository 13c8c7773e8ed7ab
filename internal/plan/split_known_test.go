//go:build knownissues

package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/ledger"
)

// The two causes are those of TestTwoCausesInOneEventAreSplitWithTheirPathsAndProofs.
func TestAfterASplitAChangeNamesTheEventThatHasItsPath(t *testing.T) {
	east := func(p path) bool { return p.origin()%4 == 1 || p.origin()%4 == 3 && p.origin()%12 != 3 }
	play(t, setup{layout: withSession, dests: 720, budget: 50, shards: 2}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w2", "w3")
		w.reroute(everywhere, "w-y1 y1", "z1")
		first := w.awaitEvent(10*second, 1)
		w.run(5 * second)
		w.reroute(east, "w-y2 y1", "z1")
		w.run(time.Minute)
		other, misnamed := w.awaitEvent(0, 2), 0
		for p := range w.paths(everywhere) {
			steps := w.history(p)
			if len(steps) == 1 && steps[0].Event == first && !w.state(first, p).Reported() && w.state(other, p) == ledger.Changed {
				misnamed++
			}
		}
		if misnamed > 0 {
			w.Errorf("the changes of %d paths name event %d, and only event %d has those paths", misnamed, first, other)
		}
	})
}
