package spend

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Counting a probe follows a chain from its hop to that one's number, router, name and allowance, and waits for memory at each link.
// The functions here follow many chains in step, so that the waits overlap. They change nothing.

// InStep is the most hops that are warmed at once.
const InStep = 64

// chains is room for them. Writing there keeps the compiler from dropping the reads.
type chains struct {
	ids, routers [InStep]routeset.HopID
	names        [InStep]route.Addr
	paths        [InStep / 2]routeset.Want
}

func (p *Spender) warmRouters(hops []routeset.HopID) (routers []routeset.HopID, names []route.Addr) {
	c := &p.chains
	for i := range hops {
		c.routers[i] = p.Atlas.Router(hops[i])
	}
	for i := range hops {
		c.names[i] = p.Table.Hop(c.routers[i])
	}
	p.Pacer.Warm(c.routers[:len(hops)])
	return c.routers[:len(hops)], c.names[:len(hops)]
}

// WarmReplies makes the replies of some hops quick to settle. It returns their numbers, which hold until the next call.
func (p *Spender) WarmReplies(hops []route.Addr) []routeset.HopID {
	ids := p.chains.ids[:len(hops)]
	p.Table.WarmHops(hops)
	for i, hop := range hops {
		ids[i] = p.Atlas.ID(hop)
	}
	_, names := p.warmRouters(ids)
	p.cap.Warm(names)
	return ids
}

// WarmWatch makes some hops quick to book for the watch.
func (p *Spender) WarmWatch(hops []routeset.HopID) {
	routers, names := p.warmRouters(hops)
	for i, id := range hops {
		names[i] = p.Table.Hop(id)
	}
	p.watchCap.spacer.Warm(routers)
}

// warmUrgent makes the routes of the first urgent tasks quick to read.
func (v *Prober) warmUrgent() {
	paths := v.p.chains.paths[:0]
	for i := range min(len(v.urgent), cap(paths)) {
		if d := v.urgent[i].Dest; i == 0 || d != v.urgent[i-1].Dest {
			paths = append(paths, routeset.Want{Set: v.Routes, Dest: d})
		}
	}
	if len(paths) > 1 {
		routeset.Warm(paths)
	}
}
