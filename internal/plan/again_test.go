package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

// Every stored route is then true, so no probe can contradict one.
func TestALinkThatFailsAgainBeforeAnyPathIsTracedBackOpensItsNextRound(t *testing.T) {
	play(t, setup{vps: 2, dests: 200, budget: 300, shards: 2, noOrigins: true}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w1", "d1")
		id := w.awaitEvent(20*second, 1)
		w.awaitTrueRoutes(time.Minute)
		w.amend(id, func(e *event.Event) {
			sites := cause.SitesOf(e)
			sites[0].Moved /= 10 // its size is last taken while its paths return
			e.Status, e.Closed = event.Undone, w.moment().Time
			e.Evidence, _ = codec.Marshal(sites)
		})
		w.awaitStatus(20*second, id, event.Open)
		w.awaitVerified(30*second, id, west)
	})
}

func TestALinkThatFailsForGoodBesideAFlapIsNotUndoneWithIt(t *testing.T) {
	far := func(p path) bool { return !west(p) }
	layout := func(p path) string {
		if far(p) {
			return fmt.Sprintf("v-%s a1 w3 w4 y1 y-%d", p.vp, p.origin())
		}
		return fork(p)
	}
	play(t, setup{layout: layout, dests: 200}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(everywhere, "w2", "w5")
		flap := w.awaitEvent(10*second, 1)
		w.run(20 * second)
		undo()
		w.awaitStatus(20*second, flap, event.Undone)
		w.run(20 * second)
		undo = w.reroute(everywhere, "w2", "w5")
		w.run(3 * second)
		w.reroute(everywhere, "w4", "w6")
		lasting := w.awaitEvent(20*second, 2)
		w.run(20 * second)
		undo()
		w.awaitStatus(20*second, flap, event.Undone)
		w.awaitReach(0, lasting, far)
		w.awaitStatus(0, lasting, event.Open)
	})
}

func TestANewLeaderBetweenTwoRoundsFindsAllOfTheSecond(t *testing.T) {
	for wait := time.Duration(0); wait <= 2*second; wait += second / 4 {
		t.Run(wait.String(), func(t *testing.T) {
			play(t, setup{vps: 2, dests: 200, budget: 300, shards: 2, noOrigins: true}, func(w *world) {
				w.run(warmUp)
				undo := w.reroute(everywhere, "w1", "d1")
				id := w.awaitEvent(20*second, 1)
				w.awaitTrueRoutes(time.Minute)
				w.elect()
				w.run(time.Duration(w.rng.IntN(40)) * tick)
				undo()
				w.awaitStatus(20*second, id, event.Undone)
				w.run(time.Duration(w.rng.IntN(8)) * tick)
				w.reroute(everywhere, "w1", "d1")
				w.run(wait)
				w.elect()
				w.awaitStatus(30*second, id, event.Open)
				w.awaitVerified(time.Minute, id, west)
			})
		})
	}
}
