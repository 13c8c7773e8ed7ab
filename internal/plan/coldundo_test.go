package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

// Only one destination behind the fault has routes yet, so its event passes for a background change.
func TestDetoursThatAreDiscoveredDuringASmallEventAreDoubtedWhenItEnds(t *testing.T) {
	known := func(p path) bool { return p.dest == 0 }
	later := func(p path) bool { return p.dest >= 200 }
	play(t, setup{vps: 8, dests: 2000}, func(w *world) {
		w.track(later, false)
		w.run(warmUp)
		w.track(later, true)
		undo, undoLater := w.reroute(known, "w2", "d1"), w.reroute(later, "w2", "d2")
		w.request(path{"ams", 0})
		id := w.awaitEvent(30*second, 1)
		w.run(20 * second)
		undo()
		undoLater()
		w.awaitStatus(60*second, id, event.Undone)
		w.run(2 * second)
		if p, found := w.first(func(p path) bool { return w.stored(p).Crosses(w.hop("d2")) && w.current(p) }); found {
			w.Fatalf("%v is current on its detour\n%s", p, w)
		}
	})
}
