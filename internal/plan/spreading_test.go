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
