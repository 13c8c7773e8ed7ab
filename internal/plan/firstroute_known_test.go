//go:build knownissues

package plan_test

import (
	"testing"
	"time"
)

// A new leader does not know that those imports came during the event.
func TestImportsFromAnEarlierFailureMakeNoEventOfTheRepairAfterAnElection(t *testing.T) {
	for s := smallWorlds["imported"]; s.plan.Seed < 10; s.plan.Seed++ {
		w := newWorld(t, s)
		_, undo := w.detourWest()
		w.importMore(w.moment().Time.Add(-time.Hour))
		w.run(5 * second)
		w.elect()
		w.run(5 * second)
		undo()
		w.run(2 * time.Minute)
		w.wantEvents(1)
	}
}
