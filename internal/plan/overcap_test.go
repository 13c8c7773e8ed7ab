//go:build knownissues

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route"
)

// A trace of a path that has no route is booked nowhere, since nobody knows which routers it will meet.
func TestTracesOfUnknownRoutesKeepToTheHopCap(t *testing.T) {
	const limit, window = 20, 5 * second
	w := newWorld(t, setup{layout: trunk, vps: 12, dests: 200, budget: 300, discovered: true, plan: plan.Config{HopCap: limit}})
	w.run(window)
	got, most := map[route.Addr]int{}, 0
	for _, p := range w.sent {
		if p.hop.Answers() && p.hop != p.addr() {
			got[p.hop]++
			most = max(most, got[p.hop])
		}
	}
	if most > limit*int(window/second+1) {
		t.Errorf("a router had %d probes in %s, and the cap is %d a second", most, window, limit)
	}
}
