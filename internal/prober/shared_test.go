package prober

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// withDummies gives the hops named n the address of all routers that have none.
func withDummies(r route.Route) route.Route {
	for i, hop := range r.Hops {
		if hop == addr("n") {
			r.Hops[i] = route.AddrOf(netip.MustParseAddr("192.0.0.8"))
		}
	}
	return r
}

func TestAnAddressThatRoutersShareMakesNoLoop(t *testing.T) {
	for truth, want := range map[string]string{
		"A n B n C n D Z":         "A * B * C * D Z",
		"A n n n n n n n n n B Z": "A * * * * * * * * * B Z",
		"A n n n n n n B":         "A * * * * * * B",
		"A x B x C x D Z":         "A x B x C x D Z",
		"A x x x x x x x B Z":     "A x x x x x x x B Z",
	} {
		stored := withDummies(path(truth))
		for i, o := range []probe.Order{
			{Kind: probe.Trace, Purpose: probe.Discover}, trace(path(want)), trace(stored), remap(stored, 2), remap(path("A y z "+want[len(want)-1:]), 2),
			trace(route.Route{Hops: stored.Hops[:6], Stop: route.Loop}),
		} {
			w := warmWorld(t)
			w.answer = along(stored)
			if got := w.measure(o).Route; !got.Equal(path(want)) {
				t.Errorf("order %d found %s as %v", i, truth, got)
			}
		}
	}
}

func TestAFaultAmongRoutersThatShareAnAddressStillShows(t *testing.T) {
	for _, c := range []struct{ truth, want route.Route }{
		{stopped("A n n", route.Unreachable), stopped("A * n", route.Unreachable)},
		{stopped("A n n", route.Loop), stopped("A", route.Dark)},
		{stopped("A n B n B", route.Loop), stopped("A * B * B * B", route.Loop)},
		{stopped("A n n", route.Dark), stopped("A", route.Dark)},
	} {
		w := warmWorld(t)
		w.answer = along(withDummies(c.truth))
		if got := w.measure(trace(path("A * * * B Z"))).Route; !got.Equal(withDummies(c.want)) {
			t.Errorf("%v was found as %v", c.truth, got)
		}
	}
}
