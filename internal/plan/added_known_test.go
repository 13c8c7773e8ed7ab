//go:build knownissues

package plan_test

import (
	"testing"
	"time"
)

func TestAnEventHasThePathsThatAreFirstDiscoveredOnItsDetour(t *testing.T) {
	play(t, setup{dests: 200}, func(w *world) {
		id, _ := w.detourWest()
		w.addDests(260)
		w.awaitTrueRoutes(2 * time.Minute)
		w.awaitReach(time.Minute, id, west)
	})
}
