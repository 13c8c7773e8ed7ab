package plan_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestPathsThatWereFirstFoundOnADetourMakeNoEventOfIt(t *testing.T) {
	late := func(p path) bool { return p.dest >= 120 }
	for _, lull := range []time.Duration{6 * second, 20 * second} {
		t.Run(lull.String(), func(t *testing.T) {
			play(t, setup{dests: 240, budget: 100, shards: 2, discovered: true}, func(w *world) {
				w.track(late, false)
				w.run(time.Minute)
				w.failWest()
				id := w.awaitEvent(20*second, 1)
				w.track(late, true)
				w.run(time.Minute)
				w.restoreWays()
				w.run(lull)
				w.reroute(everywhere, "w1 w2", "f1 f2")
				w.run(time.Minute)
				w.wantEvents(1)
				w.awaitOpen(0, func(p path) bool { return west(p) && !late(p) })
				w.restoreWays()
				w.awaitStatus(30*second, id, event.Undone)
				w.run(time.Minute)
				w.wantEvents(1)
			})
		})
	}
}

func TestAnUndoIsSeenPastALaterEventThatLengthensAllItsPaths(t *testing.T) {
	layout := func(p path) string { return strings.Replace(fork(p), "a1", "g1 a1", 1) }
	for _, fault := range []string{"loop", "d1", "d1 d2"} {
		for _, elect := range []bool{false, true} {
			t.Run(fmt.Sprint(fault, ", election ", elect), func(t *testing.T) {
				play(t, setup{layout: layout, dests: 200, budget: 100, shards: 2}, func(w *world) {
					w.run(warmUp)
					undo := w.reroute(everywhere, "w2", fault)
					first := w.awaitEvent(20*second, 1)
					if w.run(10 * second); elect {
						w.elect()
					}
					w.run(7 * second)
					w.reroute(everywhere, "g1", "h1 h2")
					w.run(8 * second)
					undo()
					w.awaitStatus(30*second, first, event.Undone)
					w.awaitReach(30*second, w.events()[1].ID, everywhere)
				})
			})
		}
	}
}

func TestAFlapPastARouterThatIsShortOfRepliesIsOneEvent(t *testing.T) {
	play(t, setup{dests: 64, budget: 100, shards: 2, discovered: true}, func(w *world) {
		w.awaitTrueRoutes(time.Minute)
		w.quotas[w.hop("w2")] = &quota{perSecond: 15}
		w.run(warmUp)
		for range 4 {
			undo := w.reroute(everywhere, "w1 w2", "w1")
			w.run(17 * second)
			w.wantEvents(1)
			id := w.events()[0].ID
			w.awaitReach(0, id, west)
			for p := range w.paths(west) {
				if old := w.served(id, p).Old; old.Evidence == shard.Measured && len(old.Route.Hops) < 7 {
					w.Fatalf("the old route of %v is the detour\n%s\n%s", p, w.story(p), w)
				}
			}
			undo()
			w.run(10 * second)
		}
	})
}
