package plan_test

import (
	"fmt"
	"strings"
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

// A border has one busy link and thirty small ones, whose routers hear of the repair a little later.
func TestAnUndoDoesNotWaitForSmallSitesThatWereSlowToReturn(t *testing.T) {
	small := func(p path) bool { return west(p) && p.origin() < 60 }
	layout := func(p path) string {
		if small(p) {
			return strings.Replace(fork(p), "w1 w2", fmt.Sprintf("w%d", 10+p.origin()), 1)
		}
		return fork(p)
	}
	play(t, setup{layout: layout, dests: 4000, budget: 200}, func(w *world) {
		w.run(warmUp)
		var slow []func()
		for n := 0; n < 60; n += 2 {
			slow = append(slow, w.reroute(everywhere, fmt.Sprintf("w%d", 10+n), "d1 d2"))
		}
		undo := w.reroute(everywhere, "w1 w2", "d1 d2")
		id := w.awaitEvent(10*second, 1)
		w.awaitReach(time.Minute, id, west)
		w.run(30 * second)
		undo()
		w.run(3 * second)
		for _, undo := range slow {
			undo()
		}
		w.awaitStatus(5*second, id, event.Undone)
	})
}
