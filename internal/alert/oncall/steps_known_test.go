//go:build knownissues

package oncall

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
)

func TestAStepOfUnderASixteenthOfARuleCompletesItsSum(t *testing.T) {
	s := secondHole(t, 2, alert.Rule{Name: "large", MinUnreachable: 176})
	s.move("ams", 160, s.paths[0].GetOldRoute(), s.paths[0].GetNewRoute())
	s.run(time.Minute)
	s.expect("opened")
}

// A fix must have some of them traced first, and here those find them at home.
func TestPathsThatAreOnlyInferredFromAFewDarkOnesDoNotPage(t *testing.T) {
	s := newScene(t, fifteen)
	s.refuse("ams", 4)
	home, guess := s.paths[0].GetOldRoute(), s.way(1, 2)
	guess.Predicted = true
	s.move("ams", 40, home, guess)
	for _, p := range s.paths[4:] {
		p.Route, p.State = home, api.PathState_PATH_STATE_INFERRED_CHANGED
	}
	s.run(20 * time.Second)
	s.expect("")
}
