package routetest

import (
	"net/netip"
	"strings"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
)

// Addr reads one letter as Hop does, and anything longer as the address that it spells.
func Addr(name string) route.Addr {
	if len(name) == 1 {
		return Hop(name[0])
	}
	return route.AddrOf(netip.MustParseAddr(name))
}

// Ending reads hops such as "A * C" into a route that ends with stop.
func Ending(hops string, stop route.Stop) route.Route {
	r := route.Route{Stop: stop}
	for _, name := range strings.Fields(hops) {
		r.Hops = append(r.Hops, Addr(name))
	}
	return r
}

// Dests and Hops are few, so that drawn routes share and repeat them. One address is in both.
var (
	Dests = Ending("u v w x y z 2001:db8::1", 0).Hops
	Hops  = Ending("* A B C D E 10.0.0.1 2001:db8::2 z", 0).Hops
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
