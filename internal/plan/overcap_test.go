package plan_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route"
)

// Three shards want far more than the cap of the routers that they share. Most new paths take one probe at each.
func TestDiscoveryGetsWhatTheWatchLeavesOfTheHopCap(t *testing.T) {
	const limit, vps, dests = 100, 3, 400
	play(t, setup{layout: trunk, vps: vps, shards: vps, dests: dests, budget: 300, discovered: true, noOrigins: true, plan: plan.Config{HopCap: limit}}, func(w *world) {
		w.await(3*(vps*dests/limit)*second, "all paths have routes", func() bool {
			return !slices.ContainsFunc(w.vps, func(vp route.VP) bool { return !w.agents[vp].state.VP(vp).Routes.Unrouted().IsEmpty() })
		})
	})
}

// Nobody knows which routers a path that has no route will meet.
func TestTracesOfUnknownRoutesKeepToTheHopCap(t *testing.T) {
	const limit = 20
	w := newWorld(t, setup{layout: trunk, vps: 12, dests: 200, budget: 300, discovered: true, plan: plan.Config{HopCap: limit}})
	w.wantWithinCap(limit, 5*second)
}

// wantWithinCap plays on for a while, and allows each router one second more than that of the cap.
func (w *world) wantWithinCap(limit int, window time.Duration) {
	before := len(w.sent)
	w.run(window)
	got, most := map[route.Addr]int{}, 0
	for _, p := range w.sent[before:] {
		if p.hop.Answers() && p.hop != p.addr() {
			got[p.hop]++
			most = max(most, got[p.hop])
		}
	}
	if most > limit*int(window/second+1) {
		w.Errorf("a router had %d probes in %s, and the cap is %d a second", most, window, limit)
	}
}
