//go:build knownissues

package prober

import "testing"

func TestADeadGatewayOfSeveralLeavesOtherPathsTheirShare(t *testing.T) { loseGateway(t, true) }
