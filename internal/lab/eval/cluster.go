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

// cluster is the catalog and the shards, each with one replica that loses nothing.
type cluster struct {
	catalog *catalog.State
	pool    *lead.Pool
	decided route.Time
	members []*member
	quality quality.State
}

// member is one shard and its leader.
type member struct {
	index  int
	term   probe.Term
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
func (m *member) step(r *Run, begun, committed lead.Now) error {
	if r.suffers(Election, r.now, m.vps...) {
		m.report = nil
		for _, v := range m.vps {
			v.call = nil
		}
		return nil
	}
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
	m.leader.Brief(r.cluster.catalog)
	stalled := r.suffers(Stall, r.now, m.vps...)
	var round *lead.Round
	if stalled {
		round, m.report = m.leader.Open(begun, calls), nil
	} else {
		r.feeds.fetch(m.leader, begun)
		round, m.report = m.leader.Begin(begun, calls), m.leader.Report(begun)
	}
	if m.report != nil {
		r.tap(m.index, "report", m.report)
	}
	if round.Entry == nil {
		return nil
	}
	if round.Entry.Decisions != nil {
		r.tap(m.index, "decisions", round.Entry.Decisions)
	}
	m.meter.Hear(round.Entry.Saves)
	m.leader.Stored(round, m.state.Do(round.Entry, m.rows))
	replies := m.leader.Acknowledge(committed, round)
	if !stalled {
		m.leader.Plan(committed)
	}
	m.leader.Deliver(round, replies)
	for i, v := range callers {
		if v.reply = &replies[i]; len(v.reply.Orders) > 0 && r.cfg.Tap != nil {
			r.tap(m.index, "orders to "+string(r.net.VPs[v.index].Name), v.reply.Orders)
		}
	}
	return nil
}

func (r *Run) stepCatalog(now route.Time) {
	c, vacant := r.cluster, r.suffers(PoolElection, r.now, r.vps...)
	for _, m := range c.members {
		if m.news = nil; m.report != nil && !vacant {
			m.news = c.pool.Exchange(now, m.report)
			r.tap(m.index, "news", m.news)
		}
	}
	if vacant || now.Sub(c.decided) < lead.DecideEvery {
		return
	}
	c.decided = now
	c.pool.Brief(c.catalog)
	if entry := c.pool.Decide(now); entry != nil {
		r.tap(0, "events", entry.Events)
		c.catalog.Do(entry)
	}
}
