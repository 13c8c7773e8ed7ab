package plan_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// Routers in the east answer from the same address.
func TestABlackHoleBehindARouterWithASharedAddressIsPlacedAfterTheLastNamedHop(t *testing.T) {
	layout := func(p path) string {
		if west(p) {
			return forkWith("w2", "192.0.0.8")(p)
		}
		return forkWith("e2", "192.0.0.8")(p)
	}
	play(t, setup{layout: layout, dests: 400}, func(w *world) {
		w.run(warmUp)
		w.reroute(everywhere, "x1", "drop")
		id := w.awaitEvent(time.Minute, 1)
		w.awaitReach(time.Minute, id, west)
		w.run(20 * second)
		e := w.event(id)
		if slices.ContainsFunc(slices.Concat(e.Cause.Ends, e.Suspects), route.Addr.Placeholder) || !slices.Contains(e.Suspects, w.hop("w1")) && !slices.Contains(e.Suspects, w.hop("x1")) {
			w.Errorf("it is put at %s, and the suspects are %s", w.spell(e.Cause.Ends...), w.spell(e.Suspects...))
		}
	})
}
