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
}

func (p *Spender) warmRouters(hops []route.Addr) (routers []routeset.HopID, names []route.Addr) {
	c := &p.chains
	p.Table.WarmHops(hops)
	for i, hop := range hops {
		c.ids[i] = p.Atlas.ID(hop)
	}
	for i := range hops {
		c.routers[i] = p.Atlas.Router(c.ids[i])
	}
	for i := range hops {
		c.names[i] = p.Table.Hop(c.routers[i])
	}
	p.Pacer.Warm(c.routers[:len(hops)])
	return c.routers[:len(hops)], c.names[:len(hops)]
}

// WarmReplies makes the replies of some hops quick to settle. It returns their numbers, which hold until the next call.
func (p *Spender) WarmReplies(hops []route.Addr) []routeset.HopID {
	_, names := p.warmRouters(hops)
	p.cap.Warm(names)
	return p.chains.ids[:len(hops)]
}

// WarmWatch makes some hops quick to book for the watch.
func (p *Spender) WarmWatch(hops []route.Addr) {
	routers, _ := p.warmRouters(hops)
	p.watchCap.pacer.Warm(routers)
}
