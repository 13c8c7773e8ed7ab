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
	for _, text := range []string{"A n B n C n D Z", "A n n n n n n n n n B Z", "A n n n n n n B", "A x B x C x D Z", "A x x x x x x x B Z"} {
		truth, end := withDummies(path(text)), text[len(text)-1:]
		for i, o := range []probe.Order{
			{Kind: probe.Trace, Purpose: probe.Discover}, trace(truth), remap(truth, 2), remap(path("A y z "+end), 2),
			remap(withDummies(path("A y n z "+end)), 2), trace(route.Route{Hops: truth.Hops[:6], Stop: route.Loop}),
		} {
			w := warmWorld(t)
			w.answer = along(truth)
			if got := w.measure(o).Route; !got.Equal(truth) {
				t.Errorf("order %d found %s as %v", i, text, got)
			}
		}
	}
}

func TestAChangeAmongRoutersThatShareAnAddressStillShows(t *testing.T) {
	known := path("A B C D E Z")
	for _, c := range []struct{ truth, want route.Route }{
		{path("A n n D E Z"), path("A n n D E Z")},
		{stopped("A n n", route.Unreachable), stopped("A n n", route.Unreachable)},
		{stopped("A n n", route.Loop), stopped("A n n n n n n", route.Loop)},
		{stopped("A n x n x", route.Loop), stopped("A n x n x", route.Loop)},
		{stopped("A n n", route.Dark), stopped("A n n", route.Dark)},
	} {
		w := warmWorld(t)
		w.answer = along(withDummies(c.truth))
		if w.measure(probe.Order{TTLs: [3]uint8{2}}); w.results[0].Hop != c.truth.At(2) {
			t.Errorf("a check of %v found %v", c.truth, w.results[0].Hop)
		}
		if got := w.measure(trace(known)).Route; !got.Equal(withDummies(c.want)) {
			t.Errorf("%v was found as %v", c.truth, got)
		}
	}
}
