package plan_test

import (
	"fmt"
	"testing"
	"time"
)

// The detour is as long as the old route, so every hop behind it answers as it did before the loop.
func TestLoopThatHealsOntoADetourIsNoUndo(t *testing.T) {
	for _, s := range []setup{{dests: 40, budget: 30, shards: 1}, {dests: 100, budget: 20, shards: 3}} {
		for lasts := second; lasts <= 4*second; lasts += second / 2 {
			t.Run(fmt.Sprint(s.shards, " shards, ", lasts), func(t *testing.T) {
				play(t, s, func(w *world) { w.breakThenDetour("loop", lasts) })
			})
		}
	}
}

func TestRefusalThatHealsOntoADetourIsOneEvent(t *testing.T) {
	for _, s := range []setup{{dests: 50, budget: 100, shards: 3, noOrigins: true}, {dests: 50, budget: 100, shards: 3}, {dests: 100, budget: 100, shards: 1}} {
		for lasts := second / 4; lasts <= 4*second; lasts += second / 4 {
			t.Run(fmt.Sprint(s.shards, " shards, ", lasts), func(t *testing.T) {
				play(t, s, func(w *world) { w.breakThenDetour("deny", lasts) })
			})
		}
	}
}

func (w *world) breakThenDetour(fault string, lasts time.Duration) {
	w.run(warmUp)
	heal := w.reroute(everywhere, "w2", fault)
	w.run(lasts)
	heal()
	w.reroute(everywhere, "w1 w2", "d1 d2")
	w.awaitTrueRoutes(2 * time.Minute)
	w.wantEvents(1)
	id := w.awaitEvent(0, 1)
	for p := range w.paths(west) {
		if got := w.served(id, p); !got.Old.Route.Crosses(w.hop("w2")) || !got.New.Route.Equal(w.truth(p)) {
			w.Fatalf("%v is served as moving from %s to %s\n%s", p, got.Old.Route, got.New.Route, w)
		}
	}
}

func TestFailureFurtherAlongIsASecondEvent(t *testing.T) {
	play(t, setup{dests: 100, shards: 3}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		first := w.awaitEvent(10*second, 1)
		w.awaitVerified(30*second, first, west)
		w.awaitTrueRoutes(time.Minute)
		w.run(8 * second)
		w.reroute(everywhere, "x1", "z1 z2")
		w.awaitReach(20*second, w.awaitEvent(20*second, 2), west)
		w.wantEvents(2)
	})
}
