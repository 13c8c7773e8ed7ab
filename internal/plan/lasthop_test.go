package plan_test

import "testing"

// Such a change leaves no hop but the destination, which no other path crosses.
func TestAChangeJustBeforeTheDestinationsIsOneEvent(t *testing.T) {
	behind := func(p path) bool { return p.dest < 50 }
	for _, to := range []string{"x-0 f1", "x-0 deny"} {
		t.Run(to, func(t *testing.T) {
			play(t, setup{layout: trunk, vps: 2, dests: 200, budget: 300, shards: 2, discovered: true, noOrigins: true}, func(w *world) {
				w.awaitTrueRoutes(60 * second)
				w.reroute(behind, "x-0", to)
				w.awaitReach(20*second, w.awaitEvent(20*second, 1), behind)
				w.run(30 * second)
				w.wantEvents(1)
			})
		})
	}
}
