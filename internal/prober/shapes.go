package prober

import (
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// shapes holds those of the tracked paths that have one, as of their latest orders. The prober's own tests must use them too.
type shapes map[route.Addr]*probe.Shape

// of returns the shape of an order's probes, and remembers it.
func (m *shapes) of(o *probe.Order) *probe.Shape {
	switch {
	case o.ID == selfTest:
		return (*m)[o.Dest]
	case o.OneOff:
	case o.Shape == nil:
		delete(*m, o.Dest)
	default:
		if *m == nil || len(*m) >= mostRemembered {
			*m = shapes{}
		}
		(*m)[o.Dest] = o.Shape
	}
	return o.Shape
}

// apart reports whether a job's probes are no tracked path's, though its destination may be. Their replies teach nothing of that path.
func (j *job) apart() bool { return j.order.OneOff && j.order.Shape != nil }

func (c *Core) sourceOf(j *job) packet.Source { return c.cfg.Source.Shaped(j.order.Shape) }

// mayKnock reports whether a job may ask by other packets than its own. Those that are there to find a filter on a port,
// or the loss of large packets, must not.
func (c *Core) mayKnock(j *job) bool {
	if shape := j.order.Shape; shape != nil {
		return shape.Protocol == packet.ICMP && shape.Size == 0
	}
	return c.cfg.Source.Flow.Protocol != packet.TCP
}
