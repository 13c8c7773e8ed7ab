//go:build knownissues

package plan_test

import (
	"testing"
	"time"
)

func TestRationedRefusalsOfSilentDestinationsAreAnEvent(t *testing.T) {
	play(t, provider, func(w *world) {
		silentCustomer(w.nameOrigins())
		w.reroute(customer, "drop", "a2 deny1")
		w.awaitReach(time.Minute, w.awaitEvent(time.Minute, 1), customer)
	})
}

func TestSilentDestinationsAreBackThoughOthersAreStillRefused(t *testing.T) {
	play(t, provider, func(w *world) {
		w.refuseSilent()
		mended := func(p path) bool { return p.dest >= 202 }
		w.reroute(mended, "a2 deny", "drop")
		w.run(2 * time.Minute)
		if p, broken := w.first(func(p path) bool { return mended(p) && w.stored(p).Stop.Broken() }); broken {
			w.Fatalf("%v is still stored as cut off", p)
		}
	})
}
