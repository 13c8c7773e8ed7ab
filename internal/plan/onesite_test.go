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
	for _, s := range []setup{{budget: 40}, {budget: 25}, {budget: 25, discovered: true}} {
		s.layout, s.vps, s.dests, s.shards = layout, 2, 180, 2
		t.Run(fmt.Sprint(s.budget, s.discovered), func(t *testing.T) {
			play(t, s, func(w *world) {
				if s.discovered {
					w.awaitTrueRoutes(5 * 60 * second)
				}
				w.run(warmUp + 20*second)
				w.reroute(fromAms, "a3 a4", "a3 drop")
				id := w.awaitEvent(60*second, 1)
				w.awaitReach(60*second, id, func(p path) bool { return fromAms(p) && p.dest < 150 })
			})
		})
	}
}
