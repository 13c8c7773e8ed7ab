//go:build knownissues

package plan_test

import "testing"

func TestALastRouterWhoseRationOneShardUsesUpIsNoEvent(t *testing.T) {
	wantNoEventOfRations(t, 3, 1, "b-0")
	wantNoEventOfRations(t, 3, 1, "b1 b-0")
	wantNoEventOfRations(t, 3, 1, "a4 b1 b-0")
}
