//go:build knownissues

package plan_test

import "testing"

func TestANewBlackHoleAmidOtherWorkIsShownSoon(t *testing.T) {
	s := busyStrands
	for s.budget = 20; s.plan.Seed < 10; s.plan.Seed++ {
		w := newWorld(t, s)
		if w.run(warmUp); !w.holeAmidOtherWork(1, 20) {
			t.Fatalf("seed %d: the hole has no event after 20 s\n%s", s.plan.Seed, w)
		}
	}
}
