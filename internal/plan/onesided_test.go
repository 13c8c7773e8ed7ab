package plan_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func fromAms(p path) bool { return p.vp == "ams" }

// trunk has every vantage point's paths share their routers from the second on.
func trunk(p path) string { return fmt.Sprintf("v-%s a1 a2 a3 a4 x-%d", p.vp, p.dest/50) }

// A router fails the paths of one vantage point, and the hops beyond it go on answering the others.
func TestAFailureAtOneVantagePointBehindSharedRoutersIsShown(t *testing.T) {
	for _, word := range []string{"deny", "drop", "loop", "b1"} {
		for _, size := range []struct{ vps, shards int }{{3, 1}, {3, 2}, {12, 2}} {
			t.Run(fmt.Sprint(word, size), func(t *testing.T) {
				play(t, setup{layout: trunk, dests: 200, budget: 300, shards: size.shards, vps: size.vps, discovered: true, noOrigins: true}, func(w *world) {
					w.awaitTrueRoutes(time.Minute)
					w.run(3 * second)
					w.reroute(fromAms, "a2", word)
					w.await(40*second, "all its paths are shown", func() bool {
						events := w.events()
						_, unshown := w.first(func(p path) bool {
							return fromAms(p) && !slices.ContainsFunc(events, func(e *event.Event) bool { return w.state(e.ID, p).Reported() })
						})
						return !unshown
					})
					for _, e := range w.events() {
						if p, ok := w.first(func(p path) bool { return !fromAms(p) && w.state(e.ID, p).Reported() }); ok {
							w.Fatalf("%v is reported, and has not moved\n%s", p, w)
						}
					}
				})
			})
		}
	}
}

// The hop seems to have failed, since the only paths that still cross it are not being probed.
func TestNoMoveIsInferredAtAVantagePointThatHasNotMetTheEvent(t *testing.T) {
	absent := func(p path) bool { return !fromAms(p) }
	play(t, setup{layout: trunk, vps: 2, dests: 200}, func(w *world) {
		w.run(warmUp)
		w.agents["bos"].away = true
		w.run(12 * second)
		w.reroute(fromAms, "a2", "b1")
		id := w.awaitEvent(20*second, 1)
		w.run(20 * second)
		if w.awaitReach(0, id, fromAms); w.count(id, absent)[ledger.Offline] != 200 {
			w.Fatalf("the absent paths are not deferred\n%s", w)
		}
		w.agents["bos"].away = false
		w.run(20 * second)
		w.awaitReach(0, id, fromAms)
	})
}
