//go:build knownissues

package plan_test

import (
	"fmt"
	"testing"
)

func TestAHoleForOneSiteAtASharedRouterIsShownWithinAMinute(t *testing.T) {
	layout := func(p path) string {
		if p.dest < 150 {
			return fmt.Sprintf("v-%s a1 a2 a3 a4 a5 a6 x-%d", p.vp, p.dest/50)
		}
		return fmt.Sprintf("v-%s a1 b1 b2 b3 b4 b5", p.vp)
	}
	play(t, setup{layout: layout, vps: 2, dests: 180, budget: 40, shards: 2}, func(w *world) {
		w.run(warmUp + 20*second)
		w.reroute(func(p path) bool { return p.vp == "ams" }, "a3 a4", "a3 drop")
		w.awaitEvent(60*second, 1)
	})
}
