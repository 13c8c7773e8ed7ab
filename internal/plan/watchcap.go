package plan

import (
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/route"
)

// watchCap holds the watch to what the other work leaves of each router's cap.
type watchCap struct {
	pacer pace.Pacer
	// share is the shard's part of the cluster's budget, or zero until the pool has said.
	share float64
}

// noteBudgets takes in the shard's budget, and that of all shards.
func (c *watchCap) noteBudgets(own, all int) {
	if own > 0 && all >= own {
		c.share = float64(own) / float64(all)
	}
}

// bookWatch reserves a routine check at a router, if that has room.
func (p *Planner) bookWatch(now route.Time, hop route.Addr) bool {
	c, id := &p.watchCap, p.router(hop)
	if !c.pacer.Free(now, id, pace.Urgent) {
		return false
	}
	share := c.share
	if share == 0 {
		share = 1 / float64(p.cfg.Shards)
	}
	// An event's work may take three quarters. Without one there are only triage and the chores.
	part := 0.75
	if len(p.dossiers) > 0 {
		part = 0.25
	}
	c.pacer.Book(now, id, 1, part*share*float64(p.cfg.HopCap))
	return true
}
