package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/event"
)

// The balancer's two ways are equally long, so neither explains a later hop that answers at another TTL.
func TestAShiftOfTheHopsBeyondABalancerIsAnEvent(t *testing.T) {
	line := func(p path) string { return fmt.Sprintf("v-%s a1 p1|p2 a3 a4 a5 a6 x-%d", p.vp, p.origin()) }
	for _, to := range []string{"a4 a6", "a4 * * a6"} {
		t.Run(to, func(t *testing.T) {
			play(t, setup{layout: line, dests: 200, shards: 2}, func(w *world) {
				w.run(2 * time.Minute)
				w.wantEvents(0)
				undo := w.reroute(west, "a4 a5 a6", to)
				id := w.awaitEvent(time.Minute, 1)
				w.awaitReach(time.Minute, id, west)
				undo()
				w.awaitStatus(time.Minute, id, event.Undone)
			})
		})
	}
}
