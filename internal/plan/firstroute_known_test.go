//go:build knownissues

package plan_test

import (
	"testing"
	"time"
)

// Nothing tells those paths from ones whose home the detour is, and whose own link fails as the other is mended.
func TestImportsOfADetourJustBeforeTheFailureMakeNoEventOfTheRepair(t *testing.T) {
	for s := smallWorlds["imported"]; s.plan.Seed < 20; s.plan.Seed++ {
		w := newWorld(t, s)
		w.run(warmUp)
		undo := w.reroute(everywhere, "w1", "d1 d2")
		w.importMore(w.moment().Time.Add(-time.Hour))
		w.run(time.Minute)
		undo()
		w.run(2 * time.Minute)
		w.wantEvents(1)
	}
}
