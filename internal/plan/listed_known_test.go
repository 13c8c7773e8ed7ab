//go:build knownissues

package plan_test

import (
	"testing"
	"time"
)

func TestAListedPathsBreakKeepsItsTimeThroughAnElection(t *testing.T) {
	play(t, setup{dests: 600}, func(w *world) {
		listed := path{"bos", 40}
		w.list(10*second, listed.dest)
		w.westEvent()
		w.run(20 * second)
		w.reroute(func(p path) bool { return p == listed }, "x1", "drop")
		broke := w.moment().Time
		w.run(30 * second)
		w.elect()
		if late := w.event(w.awaitEvent(2*time.Minute, 2)).Began.Sub(broke); late > 20*second {
			w.Errorf("its event begins %v after the break", late)
		}
	})
}
