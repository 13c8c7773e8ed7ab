package server

import (
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// redraw returns a new atlas, or else asks for one.
func (o *office) redraw() *plan.Drawing {
	d := o.drawing.Swap(nil)
	if d == nil {
		o.undrawn.raise()
	}
	return d
}

// keepDrawing works beside the planner. It takes turns on the planners' cores as one more of them, and needs no seat.
func (o *office) keepDrawing() {
	r, own := o.server.replicas, &office{leader: o.leader, term: o.term}
	for {
		select {
		case <-o.term.ctx.Done():
			return
		case <-o.undrawn:
		}
		var origins *asn.Table
		r.Catalog(func(c *catalog.State) { origins = c.Origins() })
		_ = o.server.contain("planner", func() {
			_ = own.planning(func() { o.drawing.Store(plan.Draw(r.Now(), o.shard.state, origins, func() { own.pause() })) })
		}, "shard", o.shard.index)
		select {
		case <-o.undrawn: // it asked again meanwhile
		default:
		}
	}
}
