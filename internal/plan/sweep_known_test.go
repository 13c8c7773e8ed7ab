//go:build knownissues

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

// A few paths leave an earlier hop for the new link, and come back before the one that the others have left.
func TestAPathThatANewLinkDrawsFromAnotherHopIsNotCalledUnchanged(t *testing.T) {
	early := func(p path) bool { return p.origin()%4 == 2 && p.vp == "ams" && p.dest%31 == 0 }
	play(t, setup{dests: 1000}, func(w *world) {
		w.run(warmUp)
		w.reroute(func(p path) bool { return p.origin()%4 == 0 }, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(30*second, 1)
		w.run(20 * second)
		w.reroute(early, "a1", "d1")
		for range 30 {
			if w.run(second); w.count(id, early)[ledger.InferredUnchanged] > 0 {
				w.Fatalf("moved paths are called unchanged\n%s", w)
			}
		}
	})
}
