//go:build knownissues

package prober

import "testing"

func TestADeadGatewayOfSeveralWithManyDestinationsLeavesOtherPathsTheirShare(t *testing.T) {
	loseGateway(t, true, 10_000)
}
