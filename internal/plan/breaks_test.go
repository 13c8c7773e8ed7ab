package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/shard"
)

func TestLoopsAndRefusalsAreCurrentWithinAMinuteAndStaySo(t *testing.T) {
	for _, how := range []string{"deny", "loop"} {
		t.Run(how, func(t *testing.T) {
			play(t, setup{dests: 120, budget: 300, shards: 16, discovered: true}, func(w *world) {
				w.warmedUp()
				w.reroute(everywhere, "x1", how)
				w.run(60 * second)
				for range 30 {
					w.run(second)
					for p := range w.paths(west) {
						if _, vp, d := w.locate(p); vp.Staleness(d, w.moment().Time) != shard.Fresh {
							w.Fatalf("%v is not current\n%s", p, w.story(p))
						}
					}
				}
			})
		})
	}
}
