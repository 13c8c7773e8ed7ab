package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Each import brings destinations that the planner has never seen, in the middle of its work.
func TestImportsWhileAPlannerPausesCrashNothing(t *testing.T) {
	const each, most = 40, 100
	for seed := range *seeds {
		var w *world
		s, imports := setup{}, most
		s.plan.Seed, s.plan.Pause = seed, func() time.Duration {
			if imports == most {
				return 0
			}
			for _, vp := range w.vps {
				routes := routepack.NewEncoder(vp, true)
				for d := range each {
					p := path{vp, w.cfg.dests + imports*each + d}
					routes.Add(p.addr(), w.truth(p), w.moment().Time)
				}
				for _, pack := range routes.Packs() {
					w.members[0].state.Do(&shard.Entry{Now: w.moment().Time, Pack: pack}, w.members[0].rows)
				}
			}
			imports++
			return 0
		}
		w = newWorld(t, s)
		w.run(warmUp)
		undo := w.failWest()
		id := w.awaitEvent(15*second, 1)
		imports = 0
		w.await(time.Minute, "all imports", func() bool { return imports == most })
		undo()
		w.awaitStatus(20*second, id, event.Undone)
	}
}
