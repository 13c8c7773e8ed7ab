package plan_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/shard"
)

func TestRoutesStayCurrentOnADetourBehindARouterThatAnswersThreeTimes(t *testing.T) {
	thrice := func(p path) string { return strings.Replace(fork(p), "a1", "a1 a1 a1", 1) }
	play(t, setup{layout: thrice, dests: 120, budget: 300, shards: 2}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "w1", "d1 d2")
		w.run(time.Minute)
		for range 10 {
			w.awaitTrueRoutes(0)
		}
	})
}

// While its event is open, a path counts as back only if its route is current.
func TestPathsThatReturnWithoutTheRestAreSeenBack(t *testing.T) {
	line := func(p path) string { return fmt.Sprintf("v-%s a2 a3 a4 a5 a6 x-%d", p.vp, p.dest/50) }
	play(t, setup{layout: line, vps: 1, dests: 500, budget: 300, shards: 2, discovered: true, noOrigins: true}, func(w *world) {
		w.awaitTrueRoutes(time.Minute)
		w.run(3 * second)
		undo := w.reroute(everywhere, "a3 a4", "a13 a14")
		w.awaitEvent(20*second, 1)
		w.run(22 * second)
		undo()
		w.reroute(func(p path) bool { return p.dest >= 400 }, "a3 a4", "a13 a14")
		w.await(time.Minute, "any of the 400 paths that returned has its usual route as current", func() bool {
			_, seen := w.first(func(p path) bool {
				_, vp, d := w.locate(p)
				return w.stored(p).Crosses(w.hop("a3")) && vp.Staleness(d, w.moment().Time) == shard.Fresh
			})
			return seen
		})
	})
}
