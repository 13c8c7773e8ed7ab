//go:build knownissues

package plan_test

import (
	"fmt"
	"testing"
	"time"
)

// The balancer's two ways are equally long, so neither explains a later hop that answers one TTL early.
func TestAHopThatIsLostBeyondABalancerIsAnEvent(t *testing.T) {
	line := func(p path) string { return fmt.Sprintf("v-%s a1 p1|p2 a3 a4 a5 a6 x-%d", p.vp, p.origin()) }
	play(t, setup{layout: line, dests: 200}, func(w *world) {
		w.run(2 * time.Minute)
		w.wantEvents(0)
		w.reroute(west, "a4 a5 a6", "a4 a6")
		w.awaitReach(time.Minute, w.awaitEvent(time.Minute, 1), west)
	})
}
