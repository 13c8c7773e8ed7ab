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
		w.addDests(260)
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

// addDests has destinations tracked up to a number, with no routes.
func (w *world) addDests(upTo int) {
	added := &shard.Tracking{VPs: w.vps}
	for ; w.cfg.dests < upTo; w.cfg.dests++ {
		added.Add = append(added.Add, path{dest: w.cfg.dests}.addr())
	}
	w.members[0].state.Do(&shard.Entry{Now: w.moment().Time, Tracking: added}, w.members[0].rows)
}

func TestARouteThatWasFirstFoundDuringAFaultIsNoOldRoute(t *testing.T) {
	for _, fault := range []string{"d1 d2", "loop", "deny"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			for s := (setup{dests: 200}); s.plan.Seed < 8; s.plan.Seed++ {
				w := newWorld(t, s)
				w.run(warmUp)
				undo := w.reroute(everywhere, "w2", fault)
				w.addDests(260)
				w.run(time.Minute)
				undo()
				w.run(10 * second)
				w.reroute(everywhere, "w2", fault)
				for range 15 {
					w.run(second)
					w.wantNoFaultyOldRoute()
				}
			}
		})
	}
}

func (w *world) wantNoFaultyOldRoute() {
	w.Helper()
	for _, e := range w.events() {
		for p := range w.paths(west) {
			if old := w.served(e.ID, p).Old.Route; w.state(e.ID, p).Reported() && (old.Stop.Broken() || old.Crosses(w.hop("d1"))) {
				w.Fatalf("event %d reports %v, from %s\n%s\n%s", e.ID, p, w.spell(old.Hops...), w.story(p), w)
			}
		}
	}
}
