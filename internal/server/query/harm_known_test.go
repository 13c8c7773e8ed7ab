//go:build knownissues

package query_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestAClosedRoundKeepsItsRoundTrips(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		old, next, trace, req := w.retraced(s, e)
		timed := func() bool { return must(wire.ParseTrace(listAll(s, req)[0].GetNewRoute())).Details[0].RTT > 0 }
		trace(next)
		if w.undo(e); !timed() {
			t.Skip("it never had them")
		}
		trace(old)
		trace(old)
		want(t, "the new route is still timed", timed(), true)
	})
}

func TestAClosedRoundListsThePathsWhoseOutageEndedInADetour(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		e := w.westFails()
		old, next, trace, req := w.retraced(s, e)
		trace(route.Route{Hops: old.Hops[:1], Stop: route.Dark})
		trace(next)
		w.undo(e)
		req.Unreachable = true
		want(t, "paths that were dark for 20 s", len(listAll(s, req)), 1)
	})
}
