//go:build knownissues

package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route"
)

// A planner pauses after every few milliseconds of work, and gives no orders before its decision ends.
func TestANewLeadersFirstDecisionDoesNotWaitForALargeAtlas(t *testing.T) {
	w, pauses := newWorld(t, setup{dests: 40_000}), 0
	first := func(now route.Time, ready *plan.Drawing) int {
		pauses = 0
		plan.New(plan.Config{
			Pause:   func() time.Duration { pauses++; return 0 },
			Drawing: ready,
			Redraw:  func() *plan.Drawing { return nil },
		}, w.members[0].state, now).Decide(now)
		return pauses
	}
	if warm, cold := first(dawn, plan.Draw(dawn, w.members[0].state, nil, func() {})), first(dawn, nil); cold > warm {
		t.Errorf("it paused %d times, against %d at a replica that was next in line", cold, warm)
	}
}
