package plan_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// The zone has a balancer's shape, and most of the moved paths are traced before the roll is called.
func TestHalfOfALinksPathsMakeAnEventHoweverSoonTheyAreTraced(t *testing.T) {
	half := func(p path) bool { return p.dest%8 < 2 }
	for _, wait := range []time.Duration{second, 2 * second, 3 * second, 4 * second, 5 * second, 6 * second} {
		t.Run(wait.String(), func(t *testing.T) {
			play(t, setup{layout: eightEdges, dests: 120, budget: 300, shards: 2, discovered: true, noOrigins: true}, func(w *world) {
				origins := &asn.Table{}
				origins.Add(netip.MustParsePrefix("241.0.0.0/8"), 70000)
				w.tell(catalog.Entry{Origins: origins})
				w.awaitTrueRoutes(time.Minute)
				w.run(wait)
				w.reroute(half, "w1", "d1 d2")
				w.awaitReach(20*second, w.awaitEvent(30*second, 1), half)
			})
		})
	}
}
