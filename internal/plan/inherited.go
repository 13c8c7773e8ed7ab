package plan

import (
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Inherit names all the paths that a prober has yet to finish tracing for earlier leaders. They are busy until a call leaves them out.
func (p *Planner) Inherit(vp *shard.VantagePoint, tracing []route.Addr) {
	v := p.vantage(vp)
	for _, d := range v.inherited.ToArray() {
		v.release(routeset.Dest(d))
	}
	v.inherited.Clear()
	for _, addr := range tracing {
		if d, ok := p.table.DestOf(addr); ok && v.inherited.CheckedAdd(uint32(d)) {
			v.busy[d]++
		}
	}
}

// repeats reports whether a task would trace such a path again. It may have been queued before the prober said so.
func (v *vantage) repeats(t task) bool {
	return t.kind != probe.Check && v.inherited.Contains(uint32(t.dest))
}
