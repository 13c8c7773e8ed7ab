package triage

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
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
func (p *Triage) contrast(now route.Time, c *looseChange, sight func()) {
	router := c.Old.Last()
	if c.Zones[0].Left()[0] == router {
		return // a rehash onto a router that never answers takes that one alone too
	}
	if now < p.contrasted || !p.spend.Pacer.Free(now, p.Router(router), pace.Idle) {
		return
	}
	others := p.othersThrough(c, router)
	if len(others) == 0 {
		return
	}
	spend.Allow(&p.contrasted, now, contrastsPerSecond)
	p.askRouter(now, c, others, func(now route.Time, heard []scene.Path) {
		if len(heard) == 0 {
			return
		}
		// A ration may be for each source, so the same vantage point is the better witness.
		other := heard[max(slices.IndexFunc(heard, func(o scene.Path) bool { return o.V == c.V }), 0)]
		p.askRouter(now, c, slices.Repeat([]scene.Path{c.Path, other}, contrastChecks), func(_ route.Time, heard []scene.Path) {
			if len(heard) >= contrastProof && !slices.Contains(heard, c.Path) {
				sight()
			}
		})
	})
}

// othersThrough draws a few paths that are stored through a hop: from a change's vantage point, and from any.
func (p *Triage) othersThrough(c *looseChange, hop route.Addr) (others []scene.Path) {
	const each, tries = 4, 16
	cells := []cause.Cell{{Hop: hop, Only: c.V.Name}, {Hop: hop}}
	if hop.Local() {
		cells = cells[:1]
	}
	for i, cell := range cells {
		n, at := p.Population(cell, c.Dest)
		for range min(2*n, tries) {
			if o := at(p.rng.IntN(n)); len(others) < (i+1)*each && !o.V.Absent() && o.V.Wanted(o.Dest) && o.V.Crosses(o.Dest, hop) && !slices.Contains(others, o) {
				others = append(others, o)
			}
		}
	}
	return others
}

// askRouter checks some paths at the last hop that a change has lost, in random order. It passes on those that the hop answered,
// unless some check could not be made.
func (p *Triage) askRouter(now route.Time, c *looseChange, paths []scene.Path, done func(route.Time, []scene.Path)) {
	var heard []scene.Path
	router, waiting := c.Old.Last(), len(paths)
	p.spend.Pacer.Book(now, p.Router(router), float64(len(paths)), p.spend.EvenRate())
	p.rng.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	for _, o := range paths {
		r := o.V.Stored(o.Dest)
		if o == c.Path {
			r = c.Old
		}
		ttl := slices.Index(r.Hops, router) + 1
		if ttl == 0 {
			return
		}
		o.V.Urge(spend.CheckTask(o.Dest, spend.TTLs{uint8(ttl)}, probe.Triage, func(now route.Time, f *shard.Finding) {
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
