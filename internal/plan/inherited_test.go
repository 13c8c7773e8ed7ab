package plan_test

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestATraceThatWasQueuedBeforeItsProberCalledRepeatsNoneInHand(t *testing.T) {
	w := newWorld(t, setup{vps: 1, dests: 10})
	held := path{"ams", 3}
	w.run(warmUp)
	w.reroute(func(p path) bool { return p == held }, "w2", "q2")
	w.request(held)
	state, vp, _ := w.locate(held)
	w.await(10*second, "the change", func() bool { return state.UndecidedCount() > 0 })
	now := w.moment().Time.Add(10 * second)
	planner := plan.New(plan.Config{}, state, now)
	traces := func(inHand ...route.Addr) bool {
		planner.Hear(now, planner.Report(now), &pool.News{})
		planner.Decide(now)
		planner.Adopt(now, vp, inHand)
		planner.Inherit(vp, inHand)
		return slices.ContainsFunc(planner.Orders(now, vp, 100, probe.Backlog{}), func(o probe.Order) bool { return o.Dest == held.addr() && o.Kind != probe.Check })
	}
	if traces(held.addr()) {
		t.Fatal("the path is traced while it is in hand")
	}
	if now = now.Add(3 * second); !traces() {
		t.Error("the path is not traced, though the first trace was given up")
	}
}
