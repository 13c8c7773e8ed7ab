//go:build knownissues

package plan_test

import (
	"testing"
	"time"
)

func TestABlackHoleOfSilentDestinationsWhoseRoutersAnswerOnlyOtherShardsIsAnEvent(t *testing.T) {
	s := hundreds(3)
	s.shards = 3
	play(t, s, func(w *world) {
		w.run(65 * second)
		w.reroute(func(p path) bool { return firstHundred(p) && p.vp == "bos" }, "b1", "drop")
		w.awaitEvent(2*time.Minute, 1)
	})
}

func TestALastRouterWhoseRationOneShardUsesUpIsNoEvent(t *testing.T) {
	wantNoEventOfRations(t, 3, 1, "b-0")
	wantNoEventOfRations(t, 3, 1, "b1 b-0")
	wantNoEventOfRations(t, 3, 1, "a4 b1 b-0")
}

func TestABlackHoleThatTakesOnlyTheLastRouterOfSomeSilentDestinationsIsAnEvent(t *testing.T) {
	play(t, hundreds(3), func(w *world) {
		w.run(65 * second)
		w.reroute(func(p path) bool { return p.dest < 50 }, "b-0", "drop")
		w.awaitEvent(time.Minute, 1)
	})
}
