//go:build knownissues

package paging

import "testing"

// In this story three hosts flap. A filter then cuts their neighbour off, and a router fails elsewhere.
func TestASmallOutagesAlertTakesNoLaterOutageElsewhere(t *testing.T) {
	for play := 0; play < 5 && !t.Failed(); play++ { // the order of goroutines is not seeded
		playAndJudge(t, Draw(1221))
	}
}
