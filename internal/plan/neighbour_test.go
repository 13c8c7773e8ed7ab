package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// failNeighbours has the west's link fail for a while, and another of its AS for good, some time later.
func failNeighbours(t *testing.T, gap time.Duration) {
	layout := func(p path) string {
		if p.origin()%4 == 1 {
			return strings.Replace(fork(p), "e1", "w7 w8 e1", 1)
		}
		return fork(p)
	}
	play(t, setup{layout: layout, dests: 1000}, func(w *world) {
		w.run(warmUp)
		mend := w.failWest()
		w.run(gap)
		w.reroute(everywhere, "w8", "w9")
		w.run(40 * second)
		mend()
		w.run(40 * second)
		w.wantEvents(2)
		w.awaitStatus(0, w.events()[0].ID, event.Undone)
		w.awaitStatus(0, w.events()[1].ID, event.Open)
		w.awaitReach(0, w.events()[1].ID, w.moved)
	})
}

func TestALinkThatFailsSecondsAfterItsNeighbourIsAnEventOfItsOwn(t *testing.T) {
	failNeighbours(t, 2500*time.Millisecond)
}
