//go:build knownissues

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/shard"
)

func TestEveryPathBehindRationedRefusalsEndsAtTheirRouter(t *testing.T) {
	play(t, setup{dests: 120, budget: 300, discovered: true}, func(w *world) {
		w.warmedUp()
		w.reroute(everywhere, "x1", "deny1")
		w.run(70 * second)
		if p, ok := w.first(func(p path) bool { return w.stored(p).Stop.Broken() && w.stored(p).Last() != w.hop("w2") }); ok {
			w.Errorf("%v ends early\n%s", p, w.story(p))
		}
	})
}

func TestRefusedRoutesAreCurrentWithinAMinuteAndStaySo(t *testing.T) {
	play(t, setup{dests: 120, budget: 300, shards: 16, discovered: true}, func(w *world) {
		w.warmedUp()
		w.reroute(everywhere, "x1", "deny")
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
}
