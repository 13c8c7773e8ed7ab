package network

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Carrier returns the destination on whose path a probe travels. Besides its destinations a prober may address only
// its own gateway, with TTL 1. That packet ends where any other with that TTL does, and counts against the budget alike.
func (n *Network) Carrier(vp int, to route.Addr, ttl uint8) (dest int, ok bool) {
	if dest, ok = n.DestOf(to); ok || ttl != 1 {
		return dest, ok
	}
	for dest, addr := range n.Dests {
		if addr.IP().Is4() != to.IP().Is4() {
			continue
		}
		truth := n.RouteAt(0, vp, dest)
		if truth.At(1) == to || slices.ContainsFunc(truth.Others, func(r route.Route) bool { return r.At(1) == to }) {
			return dest, true
		}
	}
	return 0, false
}
