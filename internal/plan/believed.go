package plan

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Believed returns the route that the planner expects of a path which no open event reports. The lab compares the model with it.
func (p *Planner) Believed(vp *shard.VantagePoint, d routeset.Dest) route.Route {
	return p.vantage(vp).believed(d, nil)
}
