package plan

import (
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/routeset"
)

func (p *Planner) nextDiscovery(v *vantage) (task, bool) {
	if len(v.unrouted) == 0 {
		for _, d := range p.some(v.Routes.Unrouted(), v.budget) {
			v.unrouted = append(v.unrouted, routeset.Dest(d))
		}
	}
	for len(v.unrouted) > 0 {
		d := pop(&v.unrouted)
		if v.busy[d] == 0 && v.Routes.Unrouted().Contains(uint32(d)) && !p.excluded(p.table.Addr(d)) {
			return p.traceTask(d, 0, probe.Discover), true
		}
	}
	return task{}, false
}
