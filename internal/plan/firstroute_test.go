package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// In these stories, the first route that a shard has of some paths is an open event's detour.

// importMore brings the world to 500 destinations, with the routes that they have now as if measured at a time.
func (w *world) importMore(at route.Time) {
	known := w.cfg.dests
	w.cfg.dests = 500
	for _, vp := range w.vps {
		routes, m := routepack.NewEncoder(vp, true), w.agents[vp].member
		for p := range w.paths(func(p path) bool { return p.vp == vp && p.dest >= known }) {
			routes.Add(p.addr(), w.truth(p), at)
		}
		for _, pack := range routes.Packs() {
			m.state.Do(&shard.Entry{Now: w.moment().Time, Pack: pack}, m.rows)
		}
	}
}

func TestPathsThatWereFirstImportedOnADetourMakeNoEventOfTheRepair(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := setup{dests: 200, shards: 2, noOrigins: true}
		s.plan.Seed = seed
		w := newWorld(t, s)
		id, undo := w.detourWest()
		w.importMore(w.moment().Time)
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

// failAgainAfterImports imports routes of some age from the west's detour. The link is then mended, and fails again.
func failAgainAfterImports(t *testing.T, age time.Duration) {
	play(t, smallWorlds["imported"], func(w *world) {
		id, undo := w.detourWest()
		w.importMore(w.moment().Time.Add(-age))
		w.run(5 * second)
		undo()
		w.awaitStatus(30*second, id, event.Undone)
		w.awaitTrueRoutes(3 * time.Minute)
		w.wantEvents(1)
		w.reroute(everywhere, "w1", "d1 d2")
		w.awaitStatus(20*second, id, event.Open)
		w.awaitReach(30*second, id, west)
	})
}

func TestAFailureAfterImportsOnItsDetourIsReported(t *testing.T) { failAgainAfterImports(t, 0) }

func TestImportsFromAnEarlierFailureMakeNoEventOfTheRepair(t *testing.T) {
	failAgainAfterImports(t, time.Hour)
}

func TestImportsFromAnEarlierFailureMakeNoEventOfTheRepairAfterAnElection(t *testing.T) {
	t.Parallel()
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

func TestImportsOfADetourJustBeforeTheFailureMakeNoEventOfTheRepair(t *testing.T) {
	t.Parallel()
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

func TestImportsOfADetourJustBeforeTheFailureMakeNoEventOfTheRepairAfterAnElection(t *testing.T) {
	t.Parallel()
	for s := smallWorlds["imported"]; s.plan.Seed < 6; s.plan.Seed++ {
		w := newWorld(t, s)
		w.run(warmUp)
		undo := w.reroute(everywhere, "w1", "d1 d2")
		w.importMore(w.moment().Time.Add(-time.Hour))
		w.run(30 * second)
		w.outage(0)
		w.run(30 * second)
		undo()
		w.run(time.Minute)
		w.wantEvents(1)
	}
}

// The detour had answered before the link was emptied, so the imports on it were at home.
func TestAFailureOfADetourWithPathsOfItsOwnIsAnEventThoughAllFallBack(t *testing.T) {
	play(t, setup{layout: forkWith("e1 e2", "d1 d2"), dests: 400}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(everywhere, "w1 w2", "d1 d2")
		id := w.awaitEvent(10*second, 1)
		w.run(time.Minute)
		undo()
		w.reroute(everywhere, "d1 d2", "w1 w2")
		w.awaitStatus(30*second, id, event.Undone)
		fall := w.awaitEvent(time.Minute, 2)
		w.run(30 * second)
		for p := range w.paths(func(p path) bool { return !west(p) }) {
			if !w.state(fall, p).Reported() {
				w.Fatalf("event %d lacks %v\n%s", fall, p, w)
			}
		}
	})
}
