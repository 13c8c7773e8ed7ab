package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// Only cpt's paths take the detour, which leaves out the link that fails next.
func TestPathsThatComeBackToAnotherFailureAreReportedInThatOne(t *testing.T) {
	layout := func(p path) string { return strings.Replace(fork(p), "a1", "g-"+string(p.vp)+" a1", 1) }
	play(t, setup{layout: layout, dests: 400}, func(w *world) {
		w.run(warmUp)
		mend := w.reroute(west, "g-cpt a1 w1 w2", "h1 h2 h3")
		first := w.awaitEvent(20*second, 1)
		w.run(time.Minute)
		w.reroute(everywhere, "w1 w2", "f1 f2")
		lasting := w.awaitEvent(20*second, 2)
		w.run(time.Minute)
		mend()
		w.awaitStatus(30*second, first, event.Undone)
		w.awaitReach(2*time.Minute, lasting, west)
		w.wantEvents(2)
	})
}
