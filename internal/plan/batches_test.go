package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// Planners that are short of cores, as after all servers have restarted, report seldom and bring many looks at once.
// The latest looks are then those of one or two shards, however many have found their paths back.
func TestARepairIsSeenByPlannersThatReportSeldom(t *testing.T) {
	const shards, every = 12, 6 * second
	play(t, setup{vps: shards, shards: shards, dests: 1000}, func(w *world) {
		id, undo := w.westEvent()
		w.run(10 * second)
		undo()
		w.electPool()
		w.elect()
		w.cutOffPool(true)
		w.run(every)
		for end := w.now + 40*second; w.event(id).Status != event.Undone; w.step() {
			if w.now >= end {
				w.Fatalf("the event is still open\n%s", w)
			}
			for i, m := range w.members {
				m.cutOff = (w.now+time.Duration(i)*every/shards)%every >= every/shards
			}
		}
		w.wantEvents(1)
	})
}
