//go:build knownissues

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/shard"
)

func TestARouteThatAPathHadLeftUnnoticedIsNoMeasuredOldRoute(t *testing.T) {
	lone := func(p path) bool { return west(p) && p.vp == "ams" && p.dest%200 == 0 }
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		w.reroute(lone, "x1", "x9")
		w.run(second)
		id, _ := w.westEvent()
		for p := range w.paths(lone) {
			if old := w.served(id, p).Old; old.Evidence == shard.Measured && old.Route.Crosses(w.hop("x1")) {
				w.Fatalf("%v had left x1", p)
			}
		}
	})
}
