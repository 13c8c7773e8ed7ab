package routetest

import (
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

// Numbered returns the address that is written as two digits, of which the first is its AS.
func Numbered(n byte) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{240, n / 10, 0, n % 10}))
}

// ASOf returns the AS of a numbered address, or zero for silence.
func ASOf(a route.Addr) route.ASN {
	if !a.Answers() {
		return 0
	}
	return route.ASN(a.IP().As4()[1])
}

// Via returns a route over numbered addresses that reaches the last of them.
func Via(hops ...byte) route.Route {
	r := route.Route{Stop: route.Reached}
	for _, n := range hops {
		r.Hops = append(r.Hops, Numbered(n))
	}
	return r
}
