//go:build knownissues

package oncall

import (
	"testing"

	"changewatch.dev/changewatch/internal/alert"
)

func TestARestoredCustomersAlertClosesWhileItsEventGoesOn(t *testing.T) {
	s := newScene(t, alert.Rule{Name: "own", VantagePoint: "fra", MinUnreachable: 5})
	s.refuse("fra", 10)
	s.refuse("ams", 40)
	s.run(alert.DefaultWait)
	s.mend(s.paths[:10])
	s.run(2 * alert.DefaultHold)
	s.expect("opened closed")
}

// The last ten paths are still dark, and have had no trace.
func TestAFewDarkPathsAmongManyHoldTheAlert(t *testing.T) {
	s := newScene(t, cut)
	s.undoUnseen(200)
	s.run(describeEvery)
	s.mend(s.paths[:190])
	s.run(2 * alert.DefaultHold)
	s.expect("opened")
}
