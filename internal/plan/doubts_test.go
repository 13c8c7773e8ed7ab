package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// These paths were once left with a wrong route that was served as current, and that nothing probed again.

// A trace that straddles a failure may keep one hop of the failed link, and be right about all the others.
func TestATracedPathThatStillShowsAFailedHopIsWatchedThere(t *testing.T) {
	odd := path{"bos", 4}
	play(t, setup{dests: 40, budget: 30}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(func(p path) bool { return p == odd }, "w1 w2", "d1 w2 d3")
		w.failWest()
		id := w.awaitEvent(20*second, 1)
		w.awaitTrueRoutes(2 * time.Minute)
		w.run(time.Minute)
		if w.state(id, odd) != ledger.Changed {
			w.Fatalf("%v is %s\n%s", odd, w.state(id, odd), w)
		}
		undo()
		w.awaitTrueRoutes(5 * time.Minute)
	})
}

func TestAPathThatWasTracedBackAndLeavesAgainIsTracedAgain(t *testing.T) {
	for lull := second; lull <= 6*second; lull += second {
		t.Run(lull.String(), func(t *testing.T) {
			play(t, setup{dests: 60, budget: 30}, func(w *world) {
				w.run(warmUp)
				undo := w.failWest()
				w.awaitEvent(20*second, 1)
				w.awaitTrueRoutes(2 * time.Minute)
				for range 10 {
					w.run(10 * second)
					undo()
					w.run(lull)
					undo = w.failWest()
					w.awaitTrueRoutes(3 * time.Minute)
				}
			})
		})
	}
}

// The undo leaves its routes suspected, and the next round takes them over without a trace.
func TestRoutesThatARoundTakesOverBecomeCurrent(t *testing.T) {
	play(t, setup{dests: 60, budget: 30}, func(w *world) {
		w.run(warmUp)
		undo := w.failWest()
		id := w.awaitEvent(20*second, 1)
		for range 10 {
			w.awaitTrueRoutes(3 * time.Minute)
			undo()
			w.awaitStatus(30*second, id, event.Undone)
			undo = w.failWest()
		}
	})
}

// A trace that straddles a change of length may have its last router twice. The last hop agrees all the same.
func TestARouteWithItsLastRouterTwiceIsSoonPutRight(t *testing.T) {
	doubled := func(p path) bool { return p.dest%10 == 0 }
	play(t, setup{dests: 40, budget: 30}, func(w *world) {
		w.run(warmUp)
		for p := range w.paths(doubled) {
			last := fmt.Sprintf("%c-%d", "xy"[p.origin()%2], p.origin())
			undo := w.reroute(func(o path) bool { return o == p }, last, last+" "+last)
			w.awaitTrueRoutes(2 * time.Minute)
			undo()
			w.awaitTrueRoutes(5 * time.Minute)
		}
	})
}

// One path makes no event, and the watch takes an hour to come round to it.
func TestALoneRouteThatStopsShortIsTriedAgain(t *testing.T) {
	lone := path{"bos", 420}
	play(t, setup{dests: 20_000, budget: 20}, func(w *world) {
		w.run(warmUp)
		heal := w.reroute(func(p path) bool { return p == lone }, "x-42", "loop")
		w.request(lone)
		w.await(10*second, "the loop is stored", func() bool { return w.stored(lone).Stop == route.Loop })
		heal()
		w.await(15*second, "the route is whole again", func() bool { return w.stored(lone).Equal(w.truth(lone)) })
	})
}
