//go:build knownissues

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan"
)

// Probes that were booked at many routers all end at the one that has lost its route.
func TestAnEventsFirstSecondsKeepToTheHopCap(t *testing.T) {
	const limit = 20
	w := newWorld(t, setup{layout: trunk, vps: 12, dests: 200, budget: 300, plan: plan.Config{HopCap: limit}})
	w.run(warmUp)
	w.reroute(everywhere, "a3", "deny")
	w.wantWithinCap(limit, 5*second)
}
