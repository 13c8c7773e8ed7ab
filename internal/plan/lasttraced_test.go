package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/shard"
)

// Nothing can show that a path had moved alone just before an event. So its old route is given with the time at which it held.
func TestARouteThatAPathHadLeftUnnoticedIsDatedBeforeThat(t *testing.T) {
	lone := func(p path) bool { return west(p) && p.vp == "ams" && p.dest%200 == 0 }
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		left := w.moment().Time
		w.reroute(lone, "x1", "x9")
		w.run(second)
		id, _ := w.westEvent()
		for p := range w.paths(lone) {
			if old := w.served(id, p).Old; old.Evidence == shard.Measured && old.Route.Crosses(w.hop("x1")) && (old.At == 0 || old.At > left) {
				w.Fatalf("%v had left x1 by %v", p, old.At)
			}
		}
	})
}
