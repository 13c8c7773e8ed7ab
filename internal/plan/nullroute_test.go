package plan_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// They are too small a share of the origin's paths for a roll call, and each destination has too few paths for an event.
func TestAFewOfAnOriginsPrefixesThatAreCutOffAreAnEvent(t *testing.T) {
	for _, cut := range []string{"lost", "drop", "deny", "loop"} {
		for _, oneIn := range []int{6, 30} {
			t.Run(fmt.Sprint(cut, " one in ", oneIn), func(t *testing.T) {
				layout := func(p path) string { return fmt.Sprintf("v-%s a1 a2 w1 x1", p.vp) }
				play(t, setup{layout: layout, dests: 200, shards: 3, discovered: true, noOrigins: true}, func(w *world) {
					origins := originTable(0)
					origins.Add(netip.MustParsePrefix("241.0.0.0/8"), 70000)
					w.tell(catalog.Entry{Origins: origins})
					w.awaitTrueRoutes(time.Minute)
					w.run(15 * second)
					hit := func(p path) bool { return p.dest%oneIn == 0 }
					undo := w.reroute(hit, "w1", "w1 "+cut)
					id := w.awaitEvent(30*second, 1)
					w.awaitReach(30*second, id, hit)
					undo()
					w.awaitStatus(time.Minute, id, event.Undone)
					w.awaitTrueRoutes(time.Minute)
					w.wantEvents(1)
				})
			})
		}
	}
}
