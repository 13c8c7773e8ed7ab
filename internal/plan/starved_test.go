package plan_test

import (
	"testing"
	"time"
)

// starveNewLeader hands the shard over at an event's first change, to a leader that for 40 s gets a turn on a core only every 4 s.
// It returns the greatest age that an undecided change reached.
func starveNewLeader(t *testing.T) (w *world, oldest time.Duration) {
	var starvedUntil time.Duration
	s := small
	s.plan.Pause = func() time.Duration {
		if w == nil {
			return 0
		}
		if w.now < starvedUntil {
			w.now += 4 * second
		}
		for _, c := range w.members[0].state.Undecided() {
			oldest = max(oldest, w.moment().Time.Sub(c.Key.At))
		}
		return w.now
	}
	w = newWorld(t, s)
	w.warmedUp()
	w.reroute(everywhere, "w2", "drop")
	failed := w.now
	w.await(30*second, "the first change", func() bool { return w.changesSince(failed) >= 1 })
	starvedUntil = w.now + 40*second
	w.elect()
	w.run(starvedUntil - w.now)
	return w, oldest
}

func TestAStarvedNewLeaderDropsNoPath(t *testing.T) {
	t.Parallel()
	w, _ := starveNewLeader(t)
	w.awaitReach(time.Minute, w.awaitEvent(30*second, 1), west)
	w.await(time.Minute, "every change has its fate", func() bool { return w.members[0].state.UndecidedCount() == 0 })
}
