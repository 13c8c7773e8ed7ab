package plan

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/route"
)

// watchCap holds the watch to what the other work leaves of each router's cap.
type watchCap struct {
	pacer pace.Pacer
	// discovering is when some path last waited for its first trace.
	discovering route.Time
}

// noteBudgets takes in the shard's budget, and that of all shards.
func (p *Planner) noteBudgets(own, all int) {
	if own > 0 && all >= own {
		p.cap.Share = float64(own) / float64(all)
	}
}

// bookWatch reserves a routine check at a router, if that has room.
func (p *Planner) bookWatch(now route.Time, hop route.Addr) bool {
	c, id := &p.watchCap, p.router(hop)
	if !c.pacer.Free(now, id, pace.Urgent) {
		return false
	}
	// Events and discovery may take three quarters. Without them there are only triage and the chores.
	part := 0.75
	if len(p.dossiers) > 0 || now.Sub(c.discovering) < time.Second {
		part = 0.25
	}
	c.pacer.Book(now, id, 1, part*p.cap.Share*p.cap.Limit)
	return true
}
