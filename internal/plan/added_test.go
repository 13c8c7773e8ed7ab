package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestPathsThatWereAddedOnADetourDoNotKeepItsFailureOpen(t *testing.T) {
	play(t, setup{dests: 200}, func(w *world) {
		first, _ := w.detourWest()
		added := &shard.Tracking{VPs: w.vps}
		for ; w.cfg.dests < 260; w.cfg.dests++ {
			added.Add = append(added.Add, path{dest: w.cfg.dests}.addr())
		}
		w.members[0].state.Do(&shard.Entry{Now: w.moment().Time, Tracking: added}, w.members[0].rows)
		w.run(time.Minute)
		w.reroute(everywhere, "d2", "f1 f2")
		detour := w.awaitEvent(30*second, 2)
		w.run(40 * second)
		w.restoreWays()
		w.awaitStatus(30*second, first, event.Undone)
		w.awaitStatus(30*second, detour, event.Undone)
		w.run(30 * second)
		w.wantEvents(2)
	})
}
