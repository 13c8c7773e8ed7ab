//go:build knownissues

package plan_test

import "testing"

func TestARouterThatHasAlwaysRefusedOthersBeginsToRefuseSilentDestinations(t *testing.T) {
	play(t, provider, func(w *world) {
		w.nameOrigins().reroute(func(p path) bool { return p.dest < 10 }, "a2", "a2 a2 deny")
		w.refuseSilent()
	})
}

func TestFaintSignsAreFoundWholeOnSixtySeeds(t *testing.T) {
	usual := *seeds
	*seeds = 60
	t.Cleanup(func() { *seeds = usual })
	t.Run("ration", TestRationedRefusalsOfSilentDestinationsAreAnEvent)
	t.Run("balancer", TestAShiftOfTheHopsBeyondABalancerIsAnEvent)
}
