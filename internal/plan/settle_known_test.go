//go:build knownissues

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAFailureSoonAfterTheRepairOfASettledOneIsAnEvent(t *testing.T) {
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		_, failAgain := w.mendSettledFailure(event.HomeKeptFor)
		failAgain()
		w.awaitEvent(30*second, 3)
	})
}

func TestAnOutageThatSettlesWithPathsUntracedStaysOneEvent(t *testing.T) {
	play(t, setup{budget: 30}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w2", "drop")
		id := w.awaitEvent(30*second, 1)
		w.run(30 * second)
		w.now += event.HomeKeptFor
		w.awaitStatus(120*second, id, event.Settled)
		w.run(120 * second)
		w.wantEvents(1)
	})
}
