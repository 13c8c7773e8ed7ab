package plan_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// The samples behind the report are lost with the leaders and the pool, and the site's rate alone speaks against it.
func TestNewLeadersWithNoPoolTakeNothingBackAndSeeTheUndo(t *testing.T) {
	some := func(p path) bool { return p.origin()%6 == 0 }
	play(t, setup{dests: 12_000, shards: 3}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(some, "w1 w2", "d1 d2 d3")
		id := w.awaitEvent(10*second, 1)
		w.run(15 * second)
		reported := slices.Collect(w.paths(func(p path) bool { return some(p) && w.state(id, p).Reported() }))
		if len(reported) < 4000 {
			w.Fatalf("too few paths are reported to judge by\n%s", w)
		}
		w.electPool()
		w.elect()
		for range 40 {
			w.run(second / 4)
			if i := slices.IndexFunc(reported, func(p path) bool { return !w.state(id, p).Reported() }); i >= 0 {
				w.Fatalf("%v was taken back\n%s\n%s", reported[i], w.why(reported[i]), w)
			}
		}
		undo()
		w.awaitStatus(20*second, id, event.Undone)
		w.wantEvents(1)
	})
}

func TestAShardThatIsCutOffFromThePoolCarriesOnAlone(t *testing.T) {
	play(t, setup{shards: 3}, func(w *world) {
		w.run(warmUp)
		w.members[2].cutOff = true
		undo := w.failWest()
		id := w.awaitEvent(10*second, 1)
		w.awaitReach(10*second, id, west)
		w.awaitVerified(time.Minute, id, west)
		undo()
		w.awaitStatus(20*second, id, event.Undone)
		w.awaitTrueRoutes(5 * time.Minute)
		w.wantEvents(1)
	})
}

// The new leader never saw the event open, and finds hundreds of routes that change back.
func TestRoutesComeBackUnderANewLeaderWithoutAnEvent(t *testing.T) {
	play(t, setup{dests: 600}, func(w *world) {
		id, undo := w.westEvent()
		w.awaitTrueRoutes(6 * time.Minute)
		undo()
		w.awaitStatus(10*second, id, event.Undone)
		w.electPool()
		w.elect()
		w.awaitTrueRoutes(5 * time.Minute)
		w.run(second)
		w.wantEvents(1)
		for p := range w.paths(west) {
			if steps := w.history(p); steps[len(steps)-1].Event != id {
				w.Fatalf("the return of %v is not put down to the event\n%s", p, w.story(p))
			}
		}
	})
}

// No leader stays long enough to count the paths that return. The last has never seen one on the detour.
func TestAnUndoDuringAFailoverIsNoticed(t *testing.T) {
	play(t, setup{shards: 3}, func(w *world) {
		w.run(warmUp)
		undo := w.failWest()
		id := w.awaitEvent(5*second, 1)
		w.await(5*second, "paths are reported", func() bool { return w.count(id, west).Reported() > 0 })
		undo()
		for range 100 {
			w.elect()
			w.run(4 * tick)
		}
		w.elect()
		w.awaitStatus(15*second, id, event.Undone)
		w.wantEvents(1)
	})
}
