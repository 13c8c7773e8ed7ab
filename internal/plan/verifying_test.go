package plan_test

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/plan"
)

// The detour and the fourteen routers after it can answer for about 120 paths a second. Only the last hops are many.
func TestALongerDetourIsVerifiedAtTheFarEndsOfItsRoutes(t *testing.T) {
	layout := func(p path) string {
		return strings.Replace(fork(p), "x1", "x1 x2 x3 x4 x5 x6 x7 x8 x9 x10 x11 x12 x13 x14", 1) + " z-" + p.addr().String()[4:]
	}
	play(t, setup{layout: layout, budget: 300, plan: plan.Config{HopCap: 10}}, func(w *world) {
		w.run(warmUp)
		w.failWest()
		w.awaitVerified(25*second, w.awaitEvent(20*second, 1), west)
	})
}
