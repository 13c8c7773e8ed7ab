package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

// In these stories a repair, or what it leaves behind, looks like another failure.

func TestAThirdWayThatARepairGivesSomePathsIsNoEvent(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		w.westEvent()
		w.run(time.Minute)
		w.reroute(func(p path) bool { return p.origin()%4 == 0 }, "d2", "f1 f2")
		w.run(12 * second)
		w.restoreWays()
		w.run(time.Minute)
		w.wantEvents(1)
	})
}

func TestALastingChangeOfSomePathsOnADetourIsShown(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		some := func(p path) bool { return p.origin()%4 == 0 }
		w.westEvent()
		w.run(time.Minute)
		w.reroute(some, "d2", "f1 f2")
		w.awaitReach(10*second, w.awaitEvent(30*second, 2), some)
	})
}

func TestLoopsOfALongRepairAreNoEvent(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		w.shiftSome()
		w.reroute(everywhere, "d2", "loop")
		w.run(26 * second)
		w.restoreWays()
		w.run(time.Minute)
		w.wantEvents(1)
	})
}

// wantNoSightingOff runs for a time, in which no shard may tell the pool that a path has left a hop.
// Whether such a sighting opens a round is a matter of chance.
func (w *world) wantNoSightingOff(hop string, d time.Duration) {
	w.Helper()
	for range d / tick {
		if w.step(); w.members[0].report == nil {
			continue
		}
		for _, s := range w.members[0].report.Own.Sightings {
			if s.Change.Old.Crosses(w.hop(hop)) {
				w.Fatalf("a path is said to have left %s\n%s", hop, w)
			}
		}
	}
}

func TestPathsThatGoHomeFromAFailedDetourAreNotLeftOverFromIt(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		w.westEvent()
		w.run(time.Minute)
		w.reroute(everywhere, "d3", "drop")
		w.run(time.Minute)
		w.restoreWays()
		for d := 0; d < w.cfg.dests; d += 20 { // some homes have changed meanwhile
			w.reroute(func(p path) bool { return p.dest == d }, "w1 w2", fmt.Sprint("w1 q-", d, " w2"))
		}
		w.awaitStatus(40*second, w.awaitEvent(0, 2), event.Undone)
		w.wantNoSightingOff("d3", 90*second)
		w.wantEvents(2)
	})
}

func TestASiteOfStaleImportsDoesNotBringItsEventBack(t *testing.T) {
	layout := func(p path) string {
		if p.dest >= 397 {
			return forkWith("e2", "s1")(p)
		}
		return fork(p)
	}
	play(t, setup{layout: layout, dests: 400}, func(w *world) {
		w.reroute(everywhere, "s1", "e2")
		mend := w.failWest()
		id := w.awaitEvent(10*second, 1)
		w.amend(id, func(e *event.Event) {
			site := cause.NewSite(cause.Cell{Hop: w.hop("s1")}, w.moment().Time)
			site.Paths, site.Moved, site.First.Moved = 9, 9, 2
			e.Evidence, _ = codec.Marshal(append(cause.SitesOf(e), site))
		})
		w.run(time.Minute)
		mend()
		w.awaitStatus(40*second, id, event.Undone)
		w.wantNoSightingOff("s1", 35*second) // after that they are left over, and doubted as imports
	})
}

func TestARerouteThroughAMendedHoleIsNoReturnFromIt(t *testing.T) {
	play(t, setup{dests: 200, discovered: true}, func(w *world) {
		east := func(p path) bool { return !west(p) }
		w.awaitTrueRoutes(2 * time.Minute)
		w.run(warmUp)
		w.reroute(everywhere, "w2", "drop")
		w.reroute(everywhere, "e2", "drop")
		w.run(time.Minute)
		w.restoreWays()
		w.run(30 * second)
		w.reroute(everywhere, "e1 e2", "w1 w2")
		w.awaitOpen(20*second, east)
	})
}
