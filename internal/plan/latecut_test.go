package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAnOutageThatALateProberFindsIsNoUndo(t *testing.T) {
	play(t, setup{dests: 100, budget: 60, shards: 2}, func(w *world) {
		w.run(warmUp)
		undo := w.failWest()
		id := w.awaitEvent(10*second, 1)
		w.awaitTrueRoutes(2 * time.Minute)
		w.agents["cpt"].away = true
		undo()
		w.awaitStatus(20*second, id, event.Undone)
		w.run(7 * time.Minute)
		cut := func(p path) bool { return p.vp == "cpt" && west(p) }
		w.reroute(cut, "x1", "loop")
		w.agents["cpt"].away = false
		w.run(time.Minute)
		for p := range w.paths(cut) {
			if steps := w.history(p); steps[len(steps)-1].Fate == shard.Undo {
				w.Fatalf("the loop of %v is put down to the undo\n%s", p, w.story(p))
			}
		}
		w.awaitReach(time.Minute, w.awaitEvent(0, 2), cut)
	})
}
