package tunnel

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAHiddenRouterHasTheStepsOfRoutesThatWereJustStored(t *testing.T) {
	c := newCore(t)
	c.load(false)
	for i, first := range []int{1, 5} {
		c.cutOff(1, first)
		steps, err := c.HiddenAt(t.Context(), []route.Addr{hop(10), hop(14), hop(17)})
		if c.check(err); len(steps) != i+1 {
			t.Errorf("with routes from %d edge routers, it has the steps %v", i+1, steps)
		}
	}
}
