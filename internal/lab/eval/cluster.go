package eval

import (
	"fmt"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lead"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/query"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/shard"
)

// cluster is the catalog and the shards, each with one replica that never fails.
type cluster struct {
	catalog *catalog.State
	members []*member
}

// member is one shard and its leader.
type member struct {
	state  *shard.State
	rows   *shard.MemRows
	leader *lead.Leader
	vps    []*vantagePoint
	// The shard leaves a report for the catalog to take, and the catalog leaves the events that it assigned.
	report   event.Report
	assigned []event.ID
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
	if !m.report.Empty() {
		m.leader.Assigned(begun, m.report, m.assigned)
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
	m.report = round.Report
	if round.Entry == nil {
		return nil
	}
	replies := m.leader.Finish(committed, round, m.state.Do(round.Entry, m.rows))
	for i, v := range callers {
		v.reply = &replies[i]
	}
	return nil
}

func (c *cluster) stepCatalog(now route.Time) {
	entry := &catalog.Entry{Now: now}
	var reporters []*member
	for _, m := range c.members {
		if !m.report.Empty() {
			reporters, entry.Reports = append(reporters, m), append(entry.Reports, m.report)
		}
	}
	if len(reporters) == 0 && !c.catalog.Due(now) {
		return
	}
	for i, ids := range c.catalog.Do(entry).Events {
		reporters[i].assigned = ids
	}
}
