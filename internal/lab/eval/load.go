package eval

import (
	"fmt"
	"time"

	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lead"
	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routepack"
	"changewatch.dev/changewatch/internal/shard"
)

// importAge is how long before the warm-up the imported routes were measured.
const importAge = time.Minute

// load makes the cluster, and tells it what a real one could be told: origins, destinations and routes.
func (r *Run) load() error {
	if r.cfg.Shards < 1 {
		return fmt.Errorf("there must be at least one shard, not %d", r.cfg.Shards)
	}
	origins := &asn.Table{}
	for _, row := range r.net.Prefixes {
		origins.Add(row.Prefix, row.AS)
	}
	c := &cluster{catalog: catalog.New()}
	c.catalog.Do(&catalog.Entry{Now: r.clusterTime(), Origins: origins})
	for range r.cfg.Shards {
		m := &member{}
		m.state, m.rows = shard.NewInMemory()
		c.members = append(c.members, m)
	}
	for i, vp := range r.net.VPs {
		m := c.members[shard.Of(vp.Name, len(c.members))]
		r.vps = append(r.vps, r.newVantagePoint(i))
		m.vps = append(m.vps, r.vps[i])
	}
	r.cluster = c

	imports := make([][]*shard.Entry, len(r.vps))
	cores.Each(len(r.vps), func(vp int) { imports[vp] = r.importOf(vp) })
	return cores.Try(len(c.members), func(i int) (err error) {
		m := c.members[i]
		for _, v := range m.vps {
			for _, entry := range imports[v.index] {
				if err := m.store(entry); err != nil {
					return fmt.Errorf("importing the routes of %s: %w", r.net.VPs[v.index].Name, err)
				}
			}
			imports[v.index] = nil
		}
		planner := plan.Config{Strategy: r.cfg.Strategy, Seed: r.net.Scenario.Seed, Shard: i, Shards: len(c.members), Off: r.cfg.Without, HopCap: r.cfg.HopCap}
		m.leader, err = lead.New(lead.Config{Plan: planner, Term: 1, Budget: r.net.Scenario.Budget}, m.state, c.catalog, r.moment(0))
		return err
	})
}

func (m *member) store(entry *shard.Entry) error {
	out := m.state.Do(entry, m.rows)
	if len(out.Skipped) > 0 {
		return fmt.Errorf("some were skipped: %v", out.Skipped)
	}
	return out.Refused
}

// importOf returns the entries that give a shard the paths of one vantage point.
func (r *Run) importOf(vp int) []*shard.Entry {
	name, now := r.net.VPs[vp].Name, r.clusterTime()
	encoder, unrouted := routepack.NewEncoder(name, true), &shard.Tracking{VPs: []route.VP{name}}
	buf := make([]route.Addr, route.MaxHops)
	for i, dest := range r.net.Dests {
		switch known, exists := r.net.Import(vp, i, buf); {
		case !exists:
		case r.net.Scenario.Start.Routes == scenario.RoutesNone || len(known.Hops) == 0:
			unrouted.Add = append(unrouted.Add, dest)
		default:
			encoder.Add(dest, known, now.Add(-importAge))
		}
	}
	var entries []*shard.Entry
	for _, pack := range encoder.Packs() {
		entries = append(entries, &shard.Entry{Now: now, Pack: pack})
	}
	return append(entries, &shard.Entry{Now: now, AddVPs: unrouted.VPs, Tracking: unrouted})
}
