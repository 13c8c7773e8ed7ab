// Package routetest makes routes for tests.
package routetest

import (
	"net/netip"
	"strings"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
)

// Addr turns a letter into an address, "*" into silence, and anything longer into the address that it spells.
func Addr(name string) route.Addr {
	switch {
	case name == "*":
		return route.Silent
	case len(name) == 1:
		return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, name[0]}))
	}
	return route.AddrOf(netip.MustParseAddr(name))
}

// Route reads hops such as "A * C" into a route that ends with stop.
func Route(hops string, stop route.Stop) route.Route {
	r := route.Route{Stop: stop}
	for _, name := range strings.Fields(hops) {
		r.Hops = append(r.Hops, Addr(name))
	}
	return r
}

// Dests and Hops are few, so that drawn routes share and repeat them. One address is in both.
var (
	Dests = Route("u v w x y z 2001:db8::1", 0).Hops
	Hops  = Route("* A B C D E 10.0.0.1 2001:db8::2 z", 0).Hops
)

// Draw draws a route to dest.
func Draw(t *rapid.T, dest route.Addr) route.Route {
	r := route.Route{Hops: rapid.SliceOfN(rapid.SampledFrom(Hops), 0, 5).Draw(t, "hops")}
	r.Stop = route.Stop(rapid.IntRange(0, int(route.TooLong)).Draw(t, "stop"))
	if r.Stop == route.Reached && rapid.IntRange(0, 5).Draw(t, "answered by another address") < 5 {
		r.Hops = append(r.Hops, dest)
	}
	if r.Stop == route.Unreachable {
		r.Code = rapid.Uint8().Draw(t, "code")
	}
	r.Hops = route.Trim(r.Hops)
	return r
}
