package plan_test

import (
	"fmt"
	"testing"
)

// eightEdges has every destination behind one of eight routers, of which the first four lie west.
func eightEdges(p path) string {
	side := "we"[p.dest%8/4]
	return fmt.Sprintf("u-%[1]s v-%[1]s a1 %[2]c1 %[2]c2 x-%d", p.vp, side, p.dest%8)
}

// There are too many paths to trace, so most new routes are predicted.
func TestReroutedPathsBesideRefusedOnesGetTheirNewRoutes(t *testing.T) {
	refused := func(p path) bool { return p.dest%8 == 0 }
	rerouted := func(p path) bool { return p.dest%8 < 4 && !refused(p) }
	for _, refusal := range []string{"deny", "a1 deny"} {
		t.Run(refusal, func(t *testing.T) {
			play(t, setup{layout: eightEdges, dests: 1200, budget: 60, shards: 3, noOrigins: true}, func(w *world) {
				w.run(20 * second)
				w.reroute(refused, "w1", refusal)
				w.reroute(rerouted, "w1", "d1 d2")
				id := w.awaitEvent(20*second, 1)
				w.run(40 * second)
				for p := range w.paths(rerouted) {
					if got := w.served(id, p).New.Route; !got.Equal(w.truth(p)) {
						w.Fatalf("%v is served as moving to %q\n%s", p, w.spell(got.Hops...), w)
					}
				}
			})
		})
	}
}
