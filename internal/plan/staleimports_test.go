package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// One western path in 19 was imported through the link, and never crosses it.
func TestOutOfDateImportsDoNotReopenARepairedEvent(t *testing.T) {
	stale := func(p path) bool { return west(p) && p.dest%19 == 0 }
	layout := func(p path) string {
		if stale(p) {
			return strings.Replace(fork(p), "w1 w2", "s1 s2", 1)
		}
		return fork(p)
	}
	play(t, setup{layout: layout, imported: fork, dests: 2000, budget: 60}, func(w *world) {
		for p := range w.paths(stale) {
			w.probedAway[p] = time.Hour // or the audit ends the story when the first round takes one for moved
		}
		w.run(second)
		undo := w.failWest()
		w.run(time.Minute)
		id := w.awaitEvent(0, 1)
		undo()
		w.awaitStatus(30*second, id, event.Undone)
		w.run(80 * second)
		if w.event(id).Round > 1 || len(w.openEvents()) > 0 {
			w.Errorf("nothing has failed since the repair\n%s", w)
		}
	})
}
