package plan_test

import (
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

var ownGateways = setup{layout: func(p path) string { return strings.Replace(fork(p), "a1", "g-"+string(p.vp)+" a1", 1) }, dests: 400}

// Only cpt's paths take the detour, which leaves out the link that fails next.
func (w *world) comeBackToAnotherFailure(undoneWithin time.Duration) {
	w.run(warmUp)
	mend := w.reroute(west, "g-cpt a1 w1 w2", "h1 h2 h3")
	first := w.awaitEvent(20*second, 1)
	w.run(time.Minute)
	w.reroute(everywhere, "w1 w2", "f1 f2")
	lasting := w.awaitEvent(20*second, 2)
	w.run(time.Minute)
	mend()
	w.awaitStatus(undoneWithin, first, event.Undone)
	w.awaitReach(2*time.Minute, lasting, west)
	w.wantEvents(2)
}

func TestPathsThatComeBackToAnotherFailureAreReportedInThatOne(t *testing.T) {
	play(t, ownGateways, func(w *world) { w.comeBackToAnotherFailure(30 * second) })
}

// On about one seed in six, the first event's site is the hop that fails next.
func TestAnEventEndsThoughALaterFailureHasTakenItsSite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := ownGateways
		s.plan.Seed = seed
		newWorld(t, s).comeBackToAnotherFailure(time.Minute)
	}
}
