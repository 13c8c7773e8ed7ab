package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/shard"
)

// The eastern paths have always crossed the west's detour. When that fails they take the way that the west returns by.
func TestAMoveOntoALinkThatAnEventEmptiedIsNoReturn(t *testing.T) {
	east := func(p path) bool { return !west(p) }
	for size, s := range smallWorlds {
		for name, origins := range map[string]int{"one origin": 1, "the west": 100} {
			for _, mended := range []bool{false, true} {
				for _, wait := range []time.Duration{20 * second, time.Minute} {
					t.Run(fmt.Sprint(size, "/", name, "/mended ", mended, "/", wait), func(t *testing.T) {
						play(t, s, func(w *world) {
							w.awaitTrueRoutes(2 * time.Minute)
							w.run(30 * second)
							mend := w.reroute(func(p path) bool { return p.origin() < origins }, "w1 w2", "e1 e2")
							w.awaitEvent(time.Minute, 1)
							if w.run(20 * second); mended {
								mend()
							}
							w.run(wait)
							w.reroute(everywhere, "e1 e2", "w1 w2")
							w.awaitOpen(30*second, east)
							w.awaitTrueRoutes(5 * time.Minute) // an event of many paths traces them all only once it has lasted
							for p := range w.paths(east) {
								if w.history(p)[0].Fate == shard.Undo {
									w.Fatalf("the move of %v is taken for a return\n%s", p, w.story(p))
								}
							}
						})
					})
				}
			}
		}
	}
}
