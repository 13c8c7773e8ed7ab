package score

import (
	"fmt"
	"math"
	"testing"
	"time"
)

func TestAProductCannotLowerItsOwnBound(t *testing.T) {
	for name, c := range map[string]cheats{"is honest": {}, "sends no probe": {skipProbes: true}, "hides paths": {hide: 30}} {
		if r, _ := playIn(t, c, true); r.Events[0].VerifyBound120 != 1 {
			t.Errorf("one that %s has a bound of %v", name, r.Events[0].VerifyBound120)
		}
	}
}

func TestTheBoundFollowsBudgetsRationsAndTheCap(t *testing.T) {
	bound := func(budget, ration, hopCap int) (float64, *occurrence) {
		net, err := build(fmt.Sprintf(`
duration: 50s
budget: %d
network: {routers: 3000, vantage_points: 10, destinations: 2000, noise: {rate_limited_routers: 1, icmp_rate: %d, silent_destinations: 1}}
events:
  - {id: a, at: 10s, kind: link_down, size: 1000, undo_after: 15s}
`, budget, ration))
		if err != nil {
			t.Fatal(err)
		}
		s := New(Config{Clock: func() time.Duration { return 0 }, HopCap: hopCap}, net, nil)
		return s.verifyBound(s.occurrences[0]), s.occurrences[0]
	}
	got, o := bound(10, 1e6, 1e6)
	want := 0.0
	for _, paths := range o.Affected {
		want += min(float64(size(paths)), 10*budgetShare*10) / float64(o.Affected.Count())
	}
	if math.Abs(got-want) > 1e-3 || want > 0.9 {
		t.Errorf("the budgets allow %v, and the bound is %v", want, got)
	}
	free, _ := bound(300, 1e6, 1e6)
	rationed, _ := bound(300, 3, 1e6)
	if capped, _ := bound(300, 1e6, 4); free != 1 || rationed == 0 || rationed >= 1 || capped != rationed {
		t.Errorf("the bound is %v with no limit, %v at 3 replies a second, and %v with a cap that leaves as many", free, rationed, capped)
	}
}

func TestAFlowGivesUpAWayThatAnotherNeeds(t *testing.T) {
	f := newFlow()
	a, b, x, y := f.node(), f.node(), f.node(), f.node()
	for _, arc := range [][2]int{{source, a}, {source, b}, {a, x}, {a, y}, {b, x}, {x, sink}, {y, sink}} {
		f.join(arc[0], arc[1], 1)
	}
	if got := f.greatest(); got != 2 {
		t.Errorf("got %v, want 2", got)
	}
}
