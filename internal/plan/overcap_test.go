package plan_test

import (
	"fmt"
	"slices"
	"strings"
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

// Eight links fail, and their detours meet at one router, which has an address for each.
func TestTheProbesOfMovedPathsKeepToTheHopCap(t *testing.T) {
	const limit, links = 100, 8
	layout := func(p path) string {
		return fmt.Sprintf("v-%s a-%[1]s w-%d x-%d y-%[3]d z-%[3]d q-%[3]d r-%[3]d s-%[3]d", p.vp, p.origin()%links, p.origin())
	}
	play(t, setup{layout: layout, vps: 6, shards: 2, dests: 2400, budget: 300, plan: plan.Config{HopCap: limit}}, func(w *world) {
		w.run(warmUp)
		for link := range links {
			w.reroute(everywhere, fmt.Sprint("w-", link), fmt.Sprintf("b-%d d-%[1]d e1", link))
		}
		w.awaitEvent(20*second, 1)
		w.run(5 * second)
		before, got := len(w.sent), 0
		w.run(10 * second)
		for _, p := range w.sent[before:] {
			if strings.HasPrefix(w.spell(p.hop), "d-") {
				got++
			}
		}
		if got > 11*limit {
			w.Errorf("the router had %d probes in 10s, and the cap is %d a second", got, limit)
		}
	})
}
