package plan_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// The open event has found the other vantage points' paths in place, and must not go on speaking for them.
func TestAnOutageThatReachesMoreVantagePointsLaterIsShownThere(t *testing.T) {
	for _, word := range []string{"deny", "drop"} {
		for _, after := range []time.Duration{20 * second, 50 * second} {
			t.Run(fmt.Sprint(word, " after ", after), func(t *testing.T) {
				play(t, setup{layout: trunk, dests: 200, budget: 300, shards: 2, discovered: true, noOrigins: true}, func(w *world) {
					w.awaitTrueRoutes(time.Minute)
					w.reroute(fromAms, "a2", word)
					w.awaitEvent(30*second, 1)
					w.run(after)
					w.reroute(everywhere, "a2", word)
					w.await(time.Minute, "all paths are shown", func() bool {
						events := w.events()
						_, unshown := w.first(func(p path) bool {
							return !slices.ContainsFunc(events, func(e *event.Event) bool { return w.state(e.ID, p).Reported() })
						})
						return !unshown
					})
				})
			})
		}
	}
}

func TestALaterHoleAtAnotherRouterOfOneASIsAnotherEvent(t *testing.T) {
	s := provider
	s.layout = func(p path) string {
		if customer(p) {
			return fmt.Sprintf("v-%s a1 a2 a3", p.vp)
		}
		return fmt.Sprintf("v-%s a1 a2 a4", p.vp)
	}
	for hop, after := range map[string]time.Duration{"a1": 15 * second, "a4": 45 * second} {
		t.Run(hop, func(t *testing.T) {
			play(t, s, func(w *world) {
				w.discoverProvider().reroute(everywhere, "a3", "a3 drop")
				first := w.awaitEvent(30*second, 1)
				w.run(after)
				undo := w.reroute(func(p path) bool { return p.dest >= 60 }, hop, hop+" drop")
				second := w.awaitEvent(30*second, 2)
				w.run(time.Minute)
				undo()
				w.awaitStatus(time.Minute, second, event.Undone)
				if w.run(time.Minute); w.event(first).Status != event.Open || w.event(first).Round != 1 {
					w.Fatalf("the first has ended with the second\n%s", w)
				}
				w.wantEvents(2)
			})
		})
	}
}
