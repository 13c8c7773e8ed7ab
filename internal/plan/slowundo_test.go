package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAnEventKeepsItsPathsThoughThePoolIsSlowToSeeItsUndo(t *testing.T) {
	play(t, setup{dests: 200, budget: 20, shards: 3}, func(w *world) {
		w.run(30 * second)
		undo := w.failWest()
		id := w.awaitEvent(time.Minute, 1)
		w.awaitReach(time.Minute, id, west)
		undo()
		w.cutOffPool(true)
		w.run(15 * second)
		w.cutOffPool(false)
		w.await(time.Minute, "the undo", func() bool { return w.event(id).Status == event.Undone })
		w.run(2 * second)
		w.awaitReach(0, id, west)
	})
}
