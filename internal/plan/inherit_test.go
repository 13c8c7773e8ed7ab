package plan_test

import (
	"fmt"
	"testing"
	"time"
)

// The leader that saw probing start again is gone before it has made up for the time lost.
func TestAChangeBeforeAShortOutageAndAnElectionIsInItsEvent(t *testing.T) {
	for _, d := range []time.Duration{12 * second, 13 * second, 14 * second, 15 * second} {
		t.Run(fmt.Sprint(d), func(t *testing.T) {
			play(t, small, func(w *world) {
				w.warmedUp()
				w.reroute(everywhere, "w2", "drop")
				failed := w.now
				w.await(30*second, "the first change", func() bool { return w.changesSince(failed) >= 1 })
				w.outage(d)
				w.run(6 * tick)
				w.elect()
				w.awaitReach(time.Minute, w.awaitEvent(30*second, 1), west)
			})
		})
	}
}
