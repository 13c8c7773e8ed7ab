//go:build knownissues

package plan_test

import (
	"testing"
	"time"
)

// Probes find the same if those paths have always gone that way, and it fails as the link is mended.
func TestImportsFromAnEarlierFailureMakeNoEventOfTheRepair(t *testing.T) {
	failAgainAfterImports(t, time.Hour)
}
