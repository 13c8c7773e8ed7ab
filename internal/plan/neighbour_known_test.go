//go:build knownissues

package plan_test

import "testing"

// Nothing tells the two apart until one is mended, and an event cannot be split.
func TestALinkThatFailsWithItsNeighbourOutlastsIt(t *testing.T) { failNeighbours(t, 0) }
