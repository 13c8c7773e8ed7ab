package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route"
)

func TestARouteThatEndsInAGapHealsInItsTurn(t *testing.T) {
	for name, hidden := range map[string]string{"in plain sight": "", "behind a silent hop": "*", "behind a long silence": "* * * * * * *"} {
		t.Run(name, func(t *testing.T) {
			layout := func(p path) string { return fork(p) + " " + hidden + " drop" }
			play(t, setup{layout: layout, discovered: true, vps: 1, dests: 60}, func(w *world) {
				end := func(stop route.Stop) bool {
					for d := range 10 {
						if r := w.stored(path{"ams", d}); len(r.Hops) == 0 || r.Stop != stop {
							return false
						}
					}
					return true
				}
				w.await(time.Minute, "they are discovered", func() bool { return end(route.Gap) })
				w.run(time.Minute)
				w.reroute(func(p path) bool { return p.origin() == 0 }, "drop", "")
				w.await(2*plan.RecheckBound(w.cfg.dests, w.cfg.budget), "they heal", func() bool { return end(route.Reached) })
			})
		})
	}
}
