package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Maintenance restores a link, and renumbers a router on the same paths for good.
func TestALastingChangeThatComesWithAnUndoIsAnEvent(t *testing.T) {
	for _, dests := range []int{200, 3000} {
		t.Run(fmt.Sprint(dests, " destinations"), func(t *testing.T) {
			play(t, setup{dests: dests, shards: 2}, func(w *world) {
				first, undo := w.westEvent()
				w.run(45 * second)
				undo()
				w.reroute(everywhere, "x1", "x2")
				w.awaitStatus(20*second, first, event.Undone)
				next := w.awaitEvent(40*second, 2)
				w.awaitVerified(2*time.Minute, next, west)
				w.awaitReach(0, next, west)
				w.awaitStatus(0, next, event.Open)
				w.wantEvents(2)
				for p := range w.paths(west) {
					if got := w.served(first, p).New; got.Evidence == shard.Measured && !got.Route.Crosses(w.hop("d1")) {
						w.Fatalf("the first event took %v to %s\n%s", p, w.spell(got.Route.Hops...), w.story(p))
					}
					if got := w.served(next, p); !got.Old.Route.Crosses(w.hop("x1")) || got.New.Evidence != shard.NotKnown && !got.New.Route.Crosses(w.hop("x2")) {
						w.Fatalf("the second event took %v from %s to %s\n%s", p, w.spell(got.Old.Route.Hops...), w.spell(got.New.Route.Hops...), w.story(p))
					}
				}
			})
		})
	}
}

func TestOnePathsChangeThatComesWithAnUndoIsNoPartOfTheEvent(t *testing.T) {
	play(t, setup{dests: 200}, func(w *world) {
		id, undo := w.westEvent()
		w.awaitTrueRoutes(time.Minute)
		lone := path{"bos", 3}
		undo()
		w.reroute(func(p path) bool { return p == lone }, "x1", "x2")
		w.request(lone)
		w.awaitStatus(20*second, id, event.Undone)
		w.run(time.Minute)
		w.wantEvents(1)
		if got := w.served(id, lone).New.Route; !got.Crosses(w.hop("d1")) {
			w.Errorf("the event took it to %s\n%s", w.spell(got.Hops...), w.story(lone))
		}
		if steps := w.history(lone); steps[len(steps)-1].Fate != shard.Undo {
			w.Errorf("its return is not put down to the event\n%s", w.story(lone))
		}
	})
}
