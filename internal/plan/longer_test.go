package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// The paths of these events cross their site's hop before and during them. Once the tree has been rebuilt with the
// detours, and the paths are traced back, only the shard knows which of the two routes was the old one.
// The black hole also has the pool flooded with sightings before any shard has taken a trace for the event.
func TestAnEventPastAHopIsUndoneAndItsRoutesBecomeCurrent(t *testing.T) {
	for name, detour := range map[string]string{"a hop is added": "a1 a2", "packets are dropped": "a1 drop"} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 120, budget: 300, shards: 3}, func(w *world) {
				w.run(warmUp)
				undo := w.reroute(everywhere, "a1", detour)
				id := w.awaitEvent(20*second, 1)
				w.awaitReach(20*second, id, everywhere)
				w.run(45 * second)
				for _, vp := range w.vps {
					w.enter(vp, shard.Entry{Decisions: &shard.Decisions{Refreeze: []route.VP{vp}}})
				}
				w.cutOffPool(true) // so the traces come before the panel is heard
				undo()
				for p := range w.paths(everywhere) {
					w.request(p)
				}
				w.run(30 * second)
				w.cutOffPool(false)
				w.awaitStatus(20*second, id, event.Undone)
				w.awaitTrueRoutes(time.Minute)
				w.awaitReach(0, id, everywhere)
				w.wantEvents(1)
			})
		})
	}
}
