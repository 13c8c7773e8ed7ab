//go:build knownissues

package plan_test

import "testing"

// onSeeds has the stories of a test played with more seeds than usual.
func onSeeds(t *testing.T, n uint64) {
	usual := *seeds
	*seeds = n
	t.Cleanup(func() { *seeds = usual })
}

func TestStoriesHoldOnTwentySeeds(t *testing.T) {
	onSeeds(t, 20)
	t.Run("cut", TestACutBehindRationedRefusalsIsOneEventThatEnds)
	t.Run("withdrawal", TestAWithdrawalHasAllItsPrefixes)
	t.Run("balancer", TestRoutersThatDisagreeForAMomentAreNoBalancer)
}

func TestASiteThatIsStillInUseNeverPassesForFailed(t *testing.T) {
	onSeeds(t, 100)
	TestAFewSamplesDoNotSpeakForALargeSiteThatIsStillInUse(t)
}

func TestAShiftOnADetourIsAlwaysShown(t *testing.T) {
	onSeeds(t, 12)
	TestPathsThatGoHomeAreNotTakenForAShiftOnTheirDetour(t)
}
