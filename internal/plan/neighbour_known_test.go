//go:build knownissues

package plan_test

import "testing"

// Only sites that stay away are parted from an event, and only if they are the lesser part.
func TestTheSmallerOfTwoLinksThatFailTogetherIsSeenMended(t *testing.T) {
	play(t, setup{layout: withNeighbour(func(p path) bool { return p.origin()%4 == 1 }), dests: 1000}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		mend := w.reroute(everywhere, "w8", "w9")
		w.run(40 * second)
		mend()
		w.run(40 * second)
		w.wantEvents(2)
	})
}
