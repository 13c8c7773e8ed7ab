package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func overFirstLink(p path) bool { return p.origin()%4 == 0 }

// twoLinks is a fork whose western paths share two links, w1 and w3.
func twoLinks(p path) string {
	if overFirstLink(p) {
		return fork(p)
	}
	return strings.Replace(fork(p), "w1", "w3", 1)
}

// A few of the first event's paths moved onto w1, which most had left. That makes it no hop of the detour.
func TestAMoveBetweenAnUndoneEventsSitesIsNoReturn(t *testing.T) {
	play(t, setup{layout: twoLinks, dests: 240, budget: 100}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w1", "w5")
		w.reroute(func(p path) bool { return p.origin() == 2 }, "w3", "w1")
		w.reroute(everywhere, "w3", "w5")
		first := w.awaitEvent(20*second, 1)
		w.awaitTrueRoutes(2 * time.Minute)
		w.restoreWays()
		w.awaitStatus(30*second, first, event.Undone)
		w.run(185 * second) // the pool has ceased to expect returns, and the planner has not

		w.reroute(everywhere, "w1", "w3")
		w.await(time.Minute, "an open event reports the moved paths", func() bool {
			return slices.ContainsFunc(w.events(), func(e *event.Event) bool { return e.Status == event.Open && w.reports(e.ID, overFirstLink) })
		})
	})
}
