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
