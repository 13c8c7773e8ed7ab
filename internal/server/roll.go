package server

import (
	"strconv"
	"time"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// keepRoll tells the catalog which vantage points the shard has. If an entry fails, the same change is found again.
func (o *office) keepRoll() {
	for {
		select {
		case <-o.term.ctx.Done():
			return
		case <-time.After(max(tickEvery, o.lead.RollRest())):
		}
		var swap *catalog.Swap
		if o.during(func() { swap = o.lead.Roll() }) == nil && swap != nil {
			_, _ = o.server.Commit(o.term.ctx, &catalog.Entry{Swap: swap})
		}
	}
}

// LostAt returns when a shard's loss was last accepted or it was salvaged from an old copy or none, or zero.
func (r *replicas) LostAt(index int) (at route.Time) {
	r.Catalog(func(c *catalog.State) {
		salvaged, _ := strconv.ParseInt(string(c.Setting(salvagedKey(replica.Shard(index)))), 10, 64) // it is zero if there is none
		at = route.Time(salvaged)
	})
	for _, loss := range r.node.Losses() {
		if loss.Group == replica.Shard(index) {
			at = max(at, loss.At)
		}
	}
	return at
}
