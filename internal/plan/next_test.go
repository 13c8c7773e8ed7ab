package plan_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// The core router p1 reboots and is back. Then the border b1 fails, and its paths join b2 by the port that faces p1.
func TestAFailureSoonAfterARepairHasItsPaths(t *testing.T) {
	borders := func(p path) string {
		way := "a-b2-p1 e1 y-e y"
		if west(p) {
			way = "a-b1-p1 w1 x-w x"
		}
		return fmt.Sprintf("v-%[1]s a-%[1]s a-p1-%[1]s %s-%d", p.vp, way, p.origin())
	}
	worlds := map[string]setup{
		"all traced": {layout: borders, dests: 120, budget: 50},
		"few traced": {layout: borders, dests: 2000, budget: 50, shards: 2},
		"discovered": {layout: borders, dests: 400, budget: 50, discovered: true},
	}
	for size, s := range worlds {
		for _, gap := range []time.Duration{0, 6 * second, 18 * second, 35 * second} {
			t.Run(fmt.Sprint(size, ", after ", gap), func(t *testing.T) {
				play(t, s, func(w *world) {
					if s.discovered {
						w.awaitTrueRoutes(5 * time.Minute)
						w.run(15 * second)
					}
					w.run(warmUp)
					for _, vp := range w.vps {
						w.reroute(everywhere, fmt.Sprintf("a-p1-%s a-b1-p1", vp), fmt.Sprintf("a-p2-%s a-b1-p2", vp))
						w.reroute(everywhere, fmt.Sprintf("a-p1-%s a-b2-p1", vp), fmt.Sprintf("a-p2-%s a-b2-p2", vp))
					}
					w.run(40 * second)
					w.restoreWays()
					w.awaitStatus(60*second, w.awaitEvent(0, 1), event.Undone)
					w.run(gap)

					w.reroute(west, "a-b1-p1 w1 x-w", "a-b2-p1 e1 x-e")
					w.run(120 * second)
					missing := slices.Collect(w.paths(func(p path) bool {
						return west(p) && !slices.ContainsFunc(w.openEvents(), func(e *event.Event) bool { return w.state(e.ID, p).Reported() })
					}))
					if len(missing) > 0 {
						w.Errorf("after two minutes, %d moved paths are in no open event\n%s\n%s", len(missing), w.story(missing[0]), w)
					}
				})
			})
		}
	}
}
