package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// Each round begins while some paths are still stored on the last one's detour, and others are being traced back.
func TestEveryRoundOfAQuickFlapIsVerifiedWhole(t *testing.T) {
	for _, s := range []setup{{dests: 100, budget: 300, shards: 2, noOrigins: true}, {dests: 40, budget: 30}} {
		for _, detour := range []string{"d1", "d1 d2"} {
			t.Run(fmt.Sprint(s.dests, " by ", detour), func(t *testing.T) {
				play(t, s, func(w *world) {
					for range 10 {
						undo := w.reroute(everywhere, "w1", detour)
						id := w.awaitEvent(20*second, 1)
						w.awaitStatus(20*second, id, event.Open)
						w.awaitVerified(time.Minute, id, west)
						undo()
						w.awaitStatus(20*second, id, event.Undone)
						w.run(time.Duration(w.rng.IntN(20)) * tick)
					}
					w.awaitTrueRoutes(2 * time.Minute)
					w.wantEvents(1)
				})
			})
		}
	}
}

// What a new user has first: a few vantage points and destinations, no routes to import, and no table of origins.
func TestATinyNetworkShowsItsFailureAndItsEnd(t *testing.T) {
	for _, size := range [][2]int{{1, 20}, {1, 60}, {2, 30}, {3, 20}, {12, 20}} {
		for name, s := range map[string]setup{
			"discovered": {discovered: true, noOrigins: true}, "imported": {noOrigins: true}, "with origins": {discovered: true},
		} {
			s.vps, s.dests, s.shards, s.budget = size[0], size[1], 4, 50
			t.Run(fmt.Sprint(s.vps, " by ", s.dests, " ", name), func(t *testing.T) {
				play(t, s, func(w *world) {
					w.awaitTrueRoutes(time.Minute)
					undo := w.failWest()
					id := w.awaitEvent(15*second, 1)
					w.awaitVerified(15*second, id, west)
					w.awaitTrueRoutes(time.Minute)
					w.awaitReach(0, id, west)
					undo()
					w.awaitStatus(20*second, id, event.Undone)
					w.awaitTrueRoutes(time.Minute)
					w.wantEvents(1)
				})
			})
		}
	}
}

// Every path is traced within seconds, so once the pool is back there is no new sign for it.
func TestAFailureWhileThePoolIsAwayIsReportedOnItsReturn(t *testing.T) {
	play(t, setup{dests: 40, budget: 300, shards: 3}, func(w *world) {
		w.run(warmUp)
		w.cutOffPool(true)
		w.failWest()
		w.run(20 * second)
		w.electPool()
		w.cutOffPool(false)
		w.awaitVerified(10*second, w.awaitEvent(15*second, 1), west)
		w.wantEvents(1)
	})
}

// The few paths that were traced on the detour come back, and must not pass for an event of their own.
func TestAnOutageTooShortToShowLeavesNoEventAndHidesNone(t *testing.T) {
	for lasts := second / 2; lasts <= 2*second; lasts += second / 2 {
		t.Run(lasts.String(), func(t *testing.T) {
			play(t, setup{dests: 40, budget: 300}, func(w *world) {
				w.run(warmUp)
				w.cutOffPool(true)
				undo := w.failWest()
				w.run(lasts)
				undo()
				w.run(second)
				w.electPool()
				w.cutOffPool(false)
				w.awaitTrueRoutes(time.Minute)
				w.run(15 * second)
				w.wantEvents(0)
				w.failWest()
				w.awaitVerified(20*second, w.awaitEvent(15*second, 1), west)
			})
		})
	}
}
