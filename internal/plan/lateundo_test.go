package plan_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestADetoursEventEndsThoughAnotherHasChangedItsPathsHomes(t *testing.T) {
	play(t, setup{dests: 400}, func(w *world) {
		w.westEvent()
		w.run(time.Minute)
		w.reroute(everywhere, "d2", "f1 f2")
		id := w.awaitEvent(30*second, 2)
		w.run(time.Minute)
		w.reroute(everywhere, "a1", "b1")
		w.run(time.Minute)
		w.restoreWays()
		w.reroute(everywhere, "a1", "b1")
		w.awaitStatus(40*second, id, event.Undone)
	})
}

func TestPathsThatAnEventHasAtNoSiteAreSeenToReturn(t *testing.T) {
	play(t, setup{layout: withNeighbour(func(p path) bool { return p.origin() == 1 }), dests: 200}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		w.reroute(everywhere, "w8", "w9")
		w.run(time.Minute)
		id := w.awaitEvent(0, 1)
		w.wantEvents(1)
		w.run(4 * time.Minute) // no more sites are sought
		w.amend(id, func(e *event.Event) {
			e.Evidence, _ = codec.Marshal(slices.DeleteFunc(cause.SitesOf(e), func(s cause.Site) bool { return s.Cell.Hop != w.hop("w8") }))
		})
		w.elect()
		w.run(30 * second)
		w.awaitStatus(0, id, event.Open)
		w.restoreWays()
		w.awaitStatus(40*second, id, event.Undone)
	})
}
