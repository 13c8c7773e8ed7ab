package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/shard"
)

// twoFamilies has each of the west's routers answer from one address for half its paths, and from another for the rest.
func twoFamilies(p path) string {
	if west(p) {
		return fmt.Sprintf("v-%s a1 w0%[2]d w1%[2]d w2%[2]d x-%d", p.vp, p.dest%2, p.origin())
	}
	return fork(p)
}

// Paths that take the first detour again look as if they were returning from its failure.
func TestALinkThatFailsAgainSlowlyAfterItsDetourHadFailedIsReportedWhole(t *testing.T) {
	for name, firstLag := range map[string]time.Duration{"first at once": 0, "first slowly": 2 * second} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: twoFamilies, vps: 6, dests: 600, budget: 40, shards: 2, discovered: true}, func(w *world) {
				fail := func(lag time.Duration, from, to string) {
					for _, vps := range [][2]int{{0, 1}, {2, 3}, {4, 5}} {
						for family := range 2 {
							w.reroute(func(p path) bool { return p.vp == w.vps[vps[0]] || p.vp == w.vps[vps[1]] },
								fmt.Sprintf(from, family), fmt.Sprintf(to, family))
						}
						w.run(lag)
					}
				}
				w.awaitTrueRoutes(5 * time.Minute)
				fail(firstLag, "w1%d", "w3%[1]d w4%[1]d")
				w.run(25 * second)
				fail(0, "w3%[1]d w4%[1]d", "w5%[1]d w6%[1]d w7%[1]d")
				w.run(25 * second)
				w.changes = nil
				clear(w.routes)
				w.run(time.Minute)
				again := w.now
				fail(2*second, "w1%d", "w3%[1]d w4%[1]d")
				w.awaitOpen(30*second, west)
				w.wantEvents(2)
				for p := range w.paths(west) {
					if steps := w.history(p); len(steps) > 0 && steps[len(steps)-1].Trace.At > dawn.Add(again+5*second) && steps[len(steps)-1].Fate == shard.Undo {
						w.Fatalf("the failure of %v is taken for a return\n%s", p, w.story(p))
					}
					for _, e := range w.events() {
						if old := w.served(e.ID, p).Old; e.Status.Live() && old.Evidence == shard.Measured && old.Route.Crosses(w.hop(fmt.Sprint("w5", p.dest%2))) {
							w.Fatalf("event %d took %v from a detour that was long over\n%s", e.ID, p, w.story(p))
						}
					}
				}
			})
		})
	}
}
