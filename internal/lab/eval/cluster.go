package eval

import (
	"fmt"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/quality/meter"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

// cluster is the catalog and the shards, each with one replica that never fails.
type cluster struct {
	catalog *catalog.State
	pool    *lead.Pool
	decided route.Time
	members []*member
	quality quality.State
}

// member is one shard and its leader.
type member struct {
	state  *shard.State
	rows   *shard.MemRows
	leader *lead.Leader
	meter  *meter.Meter
	vps    []*vantagePoint
	// took is the wall time of each of its last steps.
	took [cycle]time.Duration
	// The shard leaves a report for the pool to take, and the pool leaves its news.
	report *lead.Report
	news   *lead.News
}

// api returns the code that answers a cluster's clients. It may be asked only between steps.
func (c *cluster) api(clock func() route.Time) *query.Service {
	store := query.Still{Cat: c.catalog, Clock: clock}
	for _, m := range c.members {
		store.States = append(store.States, m.state)
	}
	return query.New(store)
}

// step is one round of the leader, which begins at one moment and has committed at another.
func (m *member) step(cat *catalog.State, begun, committed lead.Now) error {
	if m.report != nil {
		m.leader.Hear(begun, m.report, m.news)
	}
	var callers []*vantagePoint
	var calls []*probe.SyncRequest
	for _, v := range m.vps {
		if v.call == nil {
			continue
		}
		if err := lead.Check(begun.Time, v.call); err != nil {
			return fmt.Errorf("a leader refused a prober's call: %w", err)
		}
		callers, calls, v.call = append(callers, v), append(calls, v.call), nil
	}
	m.leader.Brief(cat)
	round := m.leader.Begin(begun, calls)
	m.report = m.leader.Report(begun)
	if round.Entry == nil {
		return nil
	}
	m.meter.Hear(round.Entry.Saves)
	replies := m.leader.Finish(committed, round, m.state.Do(round.Entry, m.rows))
	for i, v := range callers {
		v.reply = &replies[i]
	}
	return nil
}

func (c *cluster) stepCatalog(now route.Time) {
	for _, m := range c.members {
		if m.report != nil {
			m.news = c.pool.Exchange(now, m.report)
		}
	}
	if now.Sub(c.decided) < lead.DecideEvery {
		return
	}
	c.decided = now
	c.pool.Brief(c.catalog)
	if entry := c.pool.Decide(now); entry != nil {
		c.catalog.Do(entry)
	}
}
