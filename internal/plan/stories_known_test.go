//go:build knownissues

package plan_test

import "testing"

func TestALinkThatFailsAgainJustBeforeAnElectionIsReportedWhole(t *testing.T) {
	actOnSeeds(t, 40, "0 link 39 both 33 none 6 link 1 elect 31")
}
