//go:build knownissues

package plan_test

import "testing"

func TestEveryBlackHoleThatIsFoundLateHasAllItsPaths(t *testing.T) {
	for s := lateHole; s.plan.Seed < 100; s.plan.Seed++ {
		newWorld(t, s).wantLateHoleWhole(4*second, 20*second)
		newWorld(t, s).wantLateHoleWhole(5*second, 20*second)
	}
}
