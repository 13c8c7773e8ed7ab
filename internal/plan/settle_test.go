package plan_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

func TestAFailureThatWasMendedWhileNobodyWatchedForADayIsUndone(t *testing.T) {
	for _, paused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused ", paused), func(t *testing.T) {
			play(t, setup{dests: 200, budget: 30}, func(w *world) {
				w.run(warmUp)
				undo := w.failWest()
				id := w.awaitEvent(10*second, 1)
				w.run(30 * second)
				w.setPaused(paused)
				w.run(5 * second)
				undo()
				if w.now += 25 * time.Hour; !paused {
					w.outage(0)
				}
				w.run(5 * second)
				w.setPaused(false)
				w.awaitStatus(30*second, id, event.Undone)
				w.run(50 * second)
				w.failWest()
				w.awaitStatus(20*second, id, event.Open)
				w.wantEvents(1)
			})
		})
	}
}

// mendSettledFailure returns the event that shows the repair of a failure which was settled at some age.
func (w *world) mendSettledFailure(age time.Duration) (repair event.ID, failAgain func()) {
	w.run(warmUp)
	undo := w.failWest()
	id := w.awaitEvent(10*second, 1)
	w.awaitTrueRoutes(5 * time.Minute)
	w.now += age
	w.amend(id, func(e *event.Event) { e.Status, e.Closed = event.Settled, w.moment().Time })
	w.run(30 * second)
	w.outage(3 * time.Hour)
	w.run(30 * second)
	w.electPool()
	// The world judges proofs against its layout, which is now the detour.
	undo()
	w.layout = func(p path) string { return strings.Replace(fork(p), "w1 w2", "d1 d2 d3", 1) }
	unmend := w.reroute(everywhere, "d1 d2 d3", "w1 w2")
	repair = w.awaitEvent(30*second, 2)
	w.awaitTrueRoutes(5 * time.Minute)
	return repair, func() {
		unmend()
		w.layout = fork
		w.failWest()
	}
}

func TestTheRepairOfASettledFailureSettlesSoTheNextIsAnEvent(t *testing.T) {
	// The first is as release 0.3.0 settled one.
	for _, age := range []time.Duration{event.SettleAfter, event.HomeKeptFor} {
		t.Run(age.String(), func(t *testing.T) {
			play(t, setup{dests: 200, budget: 30}, func(w *world) {
				repair, failAgain := w.mendSettledFailure(age)
				w.now += event.SettleAfter
				w.awaitStatus(4*time.Minute, repair, event.Settled)
				w.run(30 * second)
				failAgain()
				w.awaitReach(30*second, w.awaitEvent(30*second, 3), west)
			})
		})
	}
}
