package plan

import (
	"changewatch.dev/changewatch/internal/plan/locate"
	"changewatch.dev/changewatch/internal/plan/pool"
)

// reply tells the pool what the shard knows of some hops, for locating an event.
func (p *Planner) reply(q *pool.Question) pool.Reply {
	r := pool.Reply{Event: q.Event, Asked: q.Asked}
	for _, hop := range q.Hops {
		id := p.atlas.ID(hop)
		r.Hops = append(r.Hops, locate.Hop{Paths: p.atlas.Paths(id), Heard: p.heard(hop), Aliases: p.atlas.Aliases(id)})
	}
	return r
}
