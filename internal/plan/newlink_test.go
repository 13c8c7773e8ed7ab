package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

func peered(p path) bool { return p.origin()%6 < 2 }

// fewTraced leaves most of an event's paths stored on their routes from before it.
var fewTraced = setup{dests: 1800, budget: 50, shards: 2}

// peer has a new link draw some origins from the west and from the east.
func (w *world) peer() event.ID {
	w.run(warmUp)
	w.reroute(peered, "w1 w2", "n1 n2")
	w.reroute(peered, "e1 e2", "n1 n2")
	id := w.awaitEvent(20*second, 1)
	w.run(30 * second)
	return id
}

func TestTheThirdWayOffANewLinkIsNoEventThoughFewPathsWereTracedOntoIt(t *testing.T) {
	for _, left := range []string{"n1 n2", "a1 n1 n2"} {
		t.Run(left, func(t *testing.T) {
			play(t, fewTraced, func(w *world) {
				id := w.peer()
				w.reroute(everywhere, left, "f1 f2 f3")
				w.run(15 * second)
				w.restoreWays()
				w.awaitStatus(30*second, id, event.Undone)
				w.run(20 * second)
				w.wantEvents(1)
			})
		})
	}
}

func TestTheLossOfANewLinkIsShownIfItsPathsDoNotGoHome(t *testing.T) {
	for _, way := range []string{"f1 f2", "drop"} {
		t.Run(way, func(t *testing.T) {
			play(t, fewTraced, func(w *world) {
				w.peer()
				w.reroute(everywhere, "n2", way)
				id := w.awaitEvent(40*second, 2)
				w.run(20 * second)
				w.awaitStatus(0, id, event.Open)
			})
		})
	}
}
