package network

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// crossable follows every branch that a balancer could take. All flows leave an AS by the same link.
func (g *internet) crossable(m moment, vp, dest int) (hops []route.Addr) {
	m.settled = true
	t, d := g.tripAt(m, vp, dest), &g.dests[dest]
	for at := (arc{to: t.from.router, arrive: t.from.gateway}); ; {
		l := t.plan(t.world, at.to, t.policyAt(at.to))
		first, leaves := l.system.first, false
		see := func(r routerID, arrive iface) {
			if g.routers[r].traits&silent == 0 {
				hops = append(hops, g.addrOf(arrive, d.v6))
			}
		}
		if see(at.to, at.arrive); l.to == noRouter {
			return hops
		}
		paths := l.towards(l.to)
		for queue, i := []routerID{at.to - first}, 0; i < len(queue); i++ {
			r := queue[i]
			if paths[r].distance == farAway || slices.Contains(t.world.holes, r+first) {
				continue
			}
			leaves = leaves || r == l.to
			for _, a := range l.arcsOf(r) {
				if !paths.shortest(r, a) {
					continue
				}
				if !l.system.hidden || a.to == l.to || slices.Contains(t.world.holes, a.to+first) {
					see(a.to+first, a.arrive)
				}
				if !slices.Contains(queue, a.to) {
					queue = append(queue, a.to)
				}
				if g.routers[r+first].traits&(perFlow|perPacket) == 0 {
					break
				}
			}
		}
		if !leaves {
			return hops
		}
		if l.out == nil {
			return append(hops, g.addrs[dest])
		}
		at = l.out.arc
	}
}
