//go:build knownissues

package plan_test

import "testing"

func TestStoriesHoldOnTwentySeeds(t *testing.T) {
	usual := *seeds
	*seeds = 20
	t.Cleanup(func() { *seeds = usual })
	t.Run("cut", TestACutBehindRationedRefusalsIsOneEventThatEnds)
	t.Run("withdrawal", TestAWithdrawalHasAllItsPrefixes)
	t.Run("balancer", TestRoutersThatDisagreeForAMomentAreNoBalancer)
}
