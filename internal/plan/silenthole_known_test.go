//go:build knownissues

package plan_test

import (
	"testing"
	"time"
)

func TestABlackHoleOfSilentDestinationsWhoseRoutersAnswerOthersIsAnEvent(t *testing.T) {
	play(t, hundreds(3), func(w *world) {
		w.run(time.Minute)
		w.reroute(func(p path) bool { return p.dest < 50 }, "b1", "drop")
		w.awaitEvent(2*time.Minute, 1)
	})
}

func TestALastRouterWhoseRationOneShardUsesUpIsNoEvent(t *testing.T) {
	wantNoEventOfRations(t, 3, 1, "b-0")
	wantNoEventOfRations(t, 3, 1, "b1 b-0")
	wantNoEventOfRations(t, 3, 1, "a4 b1 b-0")
}
