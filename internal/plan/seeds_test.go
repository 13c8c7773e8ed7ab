package plan_test

import "testing"

// playOn plays some stories on more seeds. Its caller must not be parallel, since all stories read the same flag.
func playOn(t *testing.T, n uint64, stories map[string]func(*testing.T)) {
	if testing.Short() {
		t.Skip("it plays many stories")
	}
	usual := *seeds
	*seeds = n
	t.Cleanup(func() { *seeds = usual })
	for name, story := range stories {
		t.Run(name, story)
	}
}

func TestAShiftBeyondABalancerIsOneEventOnSixtySeeds(t *testing.T) {
	playOn(t, 60, map[string]func(*testing.T){"shift": TestAShiftOfTheHopsBeyondABalancerIsAnEvent})
}

func TestNoiseIsToldFromChangeOnTwentySeeds(t *testing.T) {
	playOn(t, 20, map[string]func(*testing.T){
		"imports": TestStaleImportsThatShareADetourAreNoEvent,
		"ration":  TestHopsThatARationHidFromADiscoveryAreAskedAgain,
	})
}

func TestRationedRefusalsOfSilentDestinationsAreMendedOnSixtySeeds(t *testing.T) {
	playOn(t, 60, map[string]func(*testing.T){"ration": TestRationedRefusalsOfSilentDestinationsAreAnEvent})
}

func TestALargeImportIsNotCurrentOnTwelveSeeds(t *testing.T) {
	playOn(t, 12, map[string]func(*testing.T){"import": TestALargeImportDuringAnEventOfManySitesTakesSeveralDecisions})
}

func TestRehashedFlowsAreAlwaysFound(t *testing.T) {
	playOn(t, 15, map[string]func(*testing.T){"rehash": TestFlowsThatAreRehashedBetweenTheOtherWaysAreFound})
}
