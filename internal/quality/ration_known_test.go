//go:build knownissues

package quality_test

import "testing"

func TestManyRationingRoutersAreNoLossToUDPEither(t *testing.T) { rationEverywhere(t, true) }
