package plan_test

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/store/event"
)

// privateCore is a fork whose routers have private addresses as far as the borders. Each vantage point enters the west by one of two ports.
func privateCore(p path) string {
	vp := slices.Index(vantagePoints, p.vp)
	if west(p) {
		return fmt.Sprintf("v-%s 10.0.0.%d 10.1.0.%d 10.1.1.1 10.1.2.1 x1 x-%d", p.vp, 1+vp, 1+vp%2, p.origin())
	}
	return fmt.Sprintf("v-%s 10.0.0.%d 10.2.0.1 10.2.1.1 y1 y-%d", p.vp, 1+vp, p.origin())
}

func TestAFailureInAPrivateCoreIsOneEventForAllVantagePoints(t *testing.T) {
	for name, edits := range map[string][][2]string{
		"link":       {{"10.1.1.1", "10.3.0.1 10.3.1.1"}},
		"router":     {{"10.1.0.1 10.1.1.1", "10.3.0.1 10.3.1.1"}, {"10.1.0.2 10.1.1.1", "10.3.0.2 10.3.1.1"}},
		"black hole": {{"10.1.2.1", "drop"}},
		"refusal":    {{"10.1.2.1", "deny"}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{layout: privateCore, vps: 12, dests: 200, budget: 50, shards: 3}, func(w *world) {
				w.run(warmUp)
				for range 2 {
					for _, edit := range edits {
						w.reroute(everywhere, edit[0], edit[1])
					}
					w.run(30 * second)
					w.wantEvents(1)
					w.awaitReach(0, w.events()[0].ID, west)
					w.restoreWays()
					w.awaitStatus(20*second, w.events()[0].ID, event.Undone)
					w.run(45 * second)
					w.wantEvents(1)
				}
			})
		})
	}
}

func TestTheSamePrivateAddressInTwoNetworksMakesTwoEvents(t *testing.T) {
	layout := func(p path) string { return "192.168.1.1 10.0.0.1 " + fork(p) }
	other := func(p path) bool { return !fromAms(p) }
	play(t, setup{layout: layout, vps: 2, dests: 200, shards: 2}, func(w *world) {
		w.run(warmUp)
		w.reroute(fromAms, "10.0.0.1", "10.0.0.2 10.0.0.3")
		w.run(6 * second)
		w.reroute(other, "10.0.0.1", "10.0.0.2 10.0.0.3")
		w.awaitReach(20*second, w.awaitEvent(20*second, 2), other)
		w.awaitReach(0, w.events()[0].ID, fromAms)
	})
}
