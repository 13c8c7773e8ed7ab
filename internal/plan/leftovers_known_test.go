//go:build knownissues

package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAFewPathsThatStayOnALargeReroutesDetourAreInAnOpenEvent(t *testing.T) {
	rest := func(p path) bool { return west(p) && p.dest < 60 }
	play(t, setup{dests: 6000, vps: 2, noOrigins: true}, func(w *world) {
		w.run(warmUp)
		undo := w.reroute(everywhere, "w1 w2", "d1 d2")
		id := w.awaitEvent(40*second, 1)
		w.run(30 * second)
		undo()
		w.reroute(rest, "w1 w2", "d1 d2")
		w.run(2*time.Minute + 30*second)
		if w.event(id).Status == event.Undone && len(w.openEvents()) == 0 {
			w.Fatalf("no event is open, though 60 paths are still on the detour\n%s", w)
		}
	})
}
