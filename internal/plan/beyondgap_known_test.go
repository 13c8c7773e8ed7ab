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
