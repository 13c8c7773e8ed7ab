// Package routetest makes routes for tests, from letters or at random.
package routetest

import (
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

// Hop returns the address that a letter stands for. '*' is a silent hop.
func Hop(letter byte) route.Addr {
	if letter == '*' {
		return route.Silent
	}
	return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, letter}))
}

// Route reads a letter for each hop. A final '.' says that it reached its destination, '!' that it went dark,
// and '#' that it was refused.
func Route(letters string) route.Route {
	var r route.Route
	for _, c := range []byte(letters) {
		switch c {
		case '.':
			r.Stop = route.Reached
		case '!':
			r.Stop = route.Dark
		case '#':
			r.Stop = route.Unreachable
		default:
			r.Hops = append(r.Hops, Hop(c))
		}
	}
	return r
}

// Letters writes hops as Route reads them.
func Letters(hops ...route.Addr) string {
	out := make([]byte, len(hops))
	for i, h := range hops {
		if out[i] = h[15]; !h.Answers() {
			out[i] = '*'
		}
	}
	return string(out)
}
