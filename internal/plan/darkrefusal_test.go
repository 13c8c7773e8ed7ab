package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// A trace that meets the repair may carry the refusing hop over, and find silence after it.
func TestARefusalThatIsLeftOnADarkRouteIsCleared(t *testing.T) {
	play(t, provider, func(w *world) {
		id, undo := w.refuseSilent()
		undo()
		w.onResult = func(vp route.VP, r *probe.Result) {
			if was := w.stored(path{vp, numberOf(r.Dest)}); r.Trace != nil && r.Trace.Route.Stop == route.Dark && was.Stop == route.Unreachable {
				r.Trace.Route.Hops, r.Trace.Details = was.Hops, append(r.Trace.Details, route.Detail{Carried: true})
			}
		}
		w.awaitMended(80*second, id, customer)
	})
}
