package plan_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// In a partition, a prober goes on with its orders. What it traced then comes in long after the event was first seen.
func TestAPathWhoseTraceIsOlderThanItsEventDoesNotWaitForEver(t *testing.T) {
	for _, dests := range []int{40, 400} {
		for _, later := range []time.Duration{0, 10 * second} {
			t.Run(fmt.Sprint(dests, later), func(t *testing.T) {
				play(t, setup{dests: dests, budget: 30}, func(w *world) {
					w.run(warmUp)
					ams, held := w.agents["ams"], path{"ams", 1}
					w.failWest()
					w.request(held)
					for w.started = nil; !slices.ContainsFunc(w.started, func(o startedOrder) bool { return o.path == held && o.Kind != probe.Check }); {
						w.step()
					}
					for _, a := range w.agents {
						a.away = true
					}
					for end := w.now + 40*second; w.now < end; w.step() {
						w.probeFrom("ams", ams)
					}
					for _, a := range w.agents {
						a.away = a == ams
					}
					id := w.awaitEvent(time.Minute, 1)
					w.run(later)
					ams.away = false
					w.run(90 * second)
					for p := range w.paths(west) {
						if s := w.state(id, p); s == ledger.Budget || s == ledger.Offline {
							w.Errorf("%v is still %v\n%s", p, s, w.story(p))
						}
					}
				})
			})
		}
	}
}

func TestAGapIsMadeUpForOnlyOnceAnEarlierLeadersTraceIsOutOfHand(t *testing.T) {
	w := newWorld(t, setup{vps: 1, dests: 10})
	held := path{"ams", 3}
	w.run(warmUp)
	w.reroute(func(p path) bool { return p == held }, "w2", "q2")
	w.request(held)
	state, vp, _ := w.locate(held)
	w.await(10*second, "the change", func() bool { return state.UndecidedCount() > 0 })
	for _, inHand := range [][]route.Addr{nil, {held.addr()}} {
		start := w.moment().Time.Add(10 * second)
		planner := plan.New(plan.Config{}, state, start)
		planner.Adopt(start, vp, inHand)
		traces := func(now route.Time) bool {
			planner.Hear(now, planner.Report(now), &pool.News{})
			planner.Decide(now)
			return slices.ContainsFunc(planner.Orders(now, vp, 100, probe.Backlog{}), func(o probe.Order) bool { return o.Dest == held.addr() && o.Kind != probe.Check })
		}
		if early := traces(start); early != (inHand == nil) || !early && !traces(start.Add(3*second)) {
			t.Errorf("with %v in hand, it is traced at once: %v", inHand, early)
		}
	}
}
