package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestPathsThatAreTracedBackLongAfterAnUndoMakeNoEvent(t *testing.T) {
	for name, wait := range map[string]func(*world){
		"a prober is away":  func(w *world) { w.run(7 * time.Minute) },
		"an outage":         func(w *world) { w.outage(10 * time.Minute) },
		"an outage of days": func(w *world) { w.outage(72 * time.Hour) },
		"a late election":   func(w *world) { w.run(40 * time.Minute); w.elect() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 100, budget: 60, shards: 2}, func(w *world) {
				w.run(warmUp)
				undo := w.failWest()
				id := w.awaitEvent(10*second, 1)
				w.awaitTrueRoutes(2 * time.Minute)
				w.agents["cpt"].away = true
				undo()
				w.awaitStatus(20*second, id, event.Undone)
				w.run(second)
				wait(w)
				w.agents["cpt"].away = false
				w.awaitTrueRoutes(2 * time.Minute)
				w.run(20 * second)
				w.wantEvents(1)
				for p := range w.paths(west) {
					if steps := w.history(p); steps[len(steps)-1].Fate != shard.Undo || steps[len(steps)-1].Event != id {
						w.Fatalf("the return of %v is not put down to the event\n%s", p, w.story(p))
					}
				}
			})
		})
	}
}
