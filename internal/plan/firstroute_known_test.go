//go:build knownissues

package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// In this story, the first route that a shard has of some paths is an open event's detour.

func TestPathsThatWereFirstImportedOnADetourMakeNoEventOfTheRepair(t *testing.T) {
	for seed := range uint64(20) {
		s := setup{dests: 200, shards: 2, noOrigins: true}
		s.plan.Seed = seed
		w := newWorld(t, s)
		id, undo := w.detourWest()
		w.cfg.dests = 500
		for _, vp := range w.vps {
			routes, m := routepack.NewEncoder(vp, true), w.agents[vp].member
			for p := range w.paths(func(p path) bool { return p.vp == vp && p.dest >= 200 }) {
				routes.Add(p.addr(), w.truth(p), w.moment().Time)
			}
			for _, pack := range routes.Packs() {
				m.state.Do(&shard.Entry{Now: w.moment().Time, Pack: pack}, m.rows)
			}
		}
		w.run(5 * second)
		undo()
		w.awaitStatus(30*second, id, event.Undone)
		for range time.Minute / tick {
			if w.step(); len(w.events()) > 1 {
				w.Fatalf("the repair has made an event, %s after the undo", w.moment().Time.Sub(w.event(id).Closed))
			}
		}
	}
}
