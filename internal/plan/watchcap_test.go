package plan_test

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route"
)

// The watch has all the budget and few routers to spend it on.
func TestTheWatchKeepsToTheHopCap(t *testing.T) {
	const limit, window = 20, 20 * second
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			play(t, setup{layout: trunk, dests: 200, budget: 300, shards: shards, plan: plan.Config{HopCap: limit}}, func(w *world) {
				w.run(warmUp + window)
				got := map[route.Addr]int{}
				for _, p := range w.sent {
					if p.at >= warmUp && p.hop != p.addr() {
						got[p.hop]++
					}
				}
				for hop, n := range got {
					if n > limit*int(window/second) {
						w.Errorf("%s had %d probes in %s, and the cap is %d a second", w.spell(hop), n, window, limit)
					}
				}
				w.reroute(everywhere, "a3", "b1")
				w.awaitReach(30*second, w.awaitEvent(20*second, 1), everywhere)
			})
		})
	}
}
