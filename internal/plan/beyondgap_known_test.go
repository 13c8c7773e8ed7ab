//go:build knownissues

package plan_test

import "testing"

func TestFaintSignsAreFoundWholeOnSixtySeeds(t *testing.T) {
	usual := *seeds
	*seeds = 60
	t.Cleanup(func() { *seeds = usual })
	t.Run("ration", TestRationedRefusalsOfSilentDestinationsAreAnEvent)
}
