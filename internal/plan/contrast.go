package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// All that a black hole takes from a silent destination's path is the replies of routers, and a ration does that too.
// But a ration does not look at destinations. So the path's last router is asked on it and on another, in random order.
const (
	// Under any ration, one path gets contrastProof of its contrastChecks answered, and the other none, once in 30,000 tests.
	contrastChecks, contrastProof = 12, 10
	contrastsPerSecond            = 0.5
)

// contrast has a dark change sighted if the last router that it has lost answers another path, and not this one.
func (p *Planner) contrast(now route.Time, c *change, sight func()) {
	router := c.old.Last()
	if c.zones[0].Left()[0] == router {
		return // a rehash onto a router that never answers takes that one alone too
	}
	if now < p.triage.contrasted || !p.pacer.Free(now, p.router(router), pace.Idle) {
		return
	}
	others := p.othersThrough(c, router)
	if len(others) == 0 {
		return
	}
	spend(&p.triage.contrasted, now, contrastsPerSecond)
	p.askRouter(now, c, others, func(now route.Time, heard []path) {
		if len(heard) == 0 {
			return
		}
		// A ration may be for each source, so the same vantage point is the better witness.
		other := heard[max(slices.IndexFunc(heard, func(o path) bool { return o.v == c.v }), 0)]
		p.askRouter(now, c, slices.Repeat([]path{c.path, other}, contrastChecks), func(_ route.Time, heard []path) {
			if len(heard) >= contrastProof && !slices.Contains(heard, c.path) {
				sight()
			}
		})
	})
}

// othersThrough draws a few paths that are stored through a hop: from a change's vantage point, and from any.
func (p *Planner) othersThrough(c *change, hop route.Addr) (others []path) {
	const each, tries = 4, 16
	cells := []cause.Cell{{Hop: hop, Only: c.v.Name}, {Hop: hop}}
	if hop.Local() {
		cells = cells[:1]
	}
	for i, cell := range cells {
		n, at := p.population(cell, c.dest)
		for range min(2*n, tries) {
			if o := at(p.rng.IntN(n)); len(others) < (i+1)*each && !o.v.absent && p.wanted(o.v, o.dest) && o.v.crosses(o.dest, hop) && !slices.Contains(others, o) {
				others = append(others, o)
			}
		}
	}
	return others
}

// askRouter checks some paths at the last hop that a change has lost, in random order. It passes on those that the hop answered,
// unless some check could not be made.
func (p *Planner) askRouter(now route.Time, c *change, paths []path, done func(route.Time, []path)) {
	var heard []path
	router, waiting := c.old.Last(), len(paths)
	p.pacer.Book(now, p.router(router), float64(len(paths)), p.evenRate())
	p.rng.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	for _, o := range paths {
		r := o.v.stored(o.dest)
		if o == c.path {
			r = c.old
		}
		ttl := slices.Index(r.Hops, router) + 1
		if ttl == 0 {
			return
		}
		o.v.urgent = append(o.v.urgent, checkTask(o.dest, ttls{uint8(ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
			if f == nil {
				return
			}
			if f.Result.Hop == router {
				heard = append(heard, o)
			}
			if waiting--; waiting == 0 {
				done(now, heard)
			}
		}))
	}
}
