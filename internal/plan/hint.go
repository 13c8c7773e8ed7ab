package plan

import (
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// hintPaths is how many of the shard's paths through a hop a hint has checked, and hintDests how many destinations
	// of a prefix it has traced from every vantage point.
	hintPaths = 16
	hintDests = 2
)

// Hint has a few of the paths that a hint concerns probed at once. A hint alone reports nothing.
func (p *Planner) Hint(now route.Time, h event.Hint) {
	if p.drawn == nil {
		p.refresh(now)
	}
	// Each end of a link is the hop that the paths of one direction show.
	for _, hop := range h.Hops {
		p.hintHop(h.Speaker, hop, hintPaths)
	}
	if len(h.Hops) == 2 {
		p.hintLink(h.Speaker, h.Hops[0], h.Hops[1])
		p.hintLink(h.Speaker, h.Hops[1], h.Hops[0])
	}
	if h.AS != 0 {
		hops := p.atlas.Within(h.AS)
		most := hintPaths * len(p.vantages)
		for _, i := range p.rng.Perm(len(hops))[:min(len(hops), most)] {
			p.hintHop(h.Speaker, p.table.Hop(hops[i]), min(max(most/len(hops), 1), hintPaths))
		}
		// In some ASes only the destinations answer.
		if len(hops) == 0 {
			p.hintDests(h.Speaker, p.atlas.Dests(atlas.Origin(h.AS)))
		}
	}
	if prefix, err := netip.ParsePrefix(h.Prefix); err == nil {
		p.hintDests(h.Speaker, p.atlas.In(prefix))
	}
}

func (p *Planner) hintDests(speaker uint32, dests []routeset.Dest) {
	for i := 0; i < hintDests && i < len(dests); i++ {
		for _, v := range p.vantages {
			d := dests[(p.rng.IntN(len(dests)/min(len(dests), hintDests))*hintDests+i)%len(dests)]
			v.hinted.add(speaker, hintedTrace(d, 0))
		}
	}
}

func hintedTrace(d routeset.Dest, ttl int) task {
	t := traceTask(d, ttl, probe.Request)
	t.spreads, t.hinted = true, true
	return t
}

func (p *Planner) hintHop(speaker uint32, hop route.Addr, paths int) {
	population, at := p.population(cause.Cell{Hop: hop}, 0)
	p.hintAmong(speaker, hop, paths, population, at)
}

// hintLink hints at the paths that come to one hop from another. They may be very few of either's.
func (p *Planner) hintLink(speaker uint32, from, to route.Addr) {
	var on []path
	for _, v := range p.vantages {
		tree, dests := v.Routes.Tree(), v.Routes.ThroughOverlay(to)
		for _, n := range tree.Find(to) {
			// One more than will be checked tells a few paths from many.
			lo, hi := tree.Span(n)
			for i, size := 0, int(hi-lo); i < min(size, hintPaths+1); i++ {
				dests = append(dests, tree.Dest(lo+routeset.Pos(i*size/min(size, hintPaths+1))))
			}
		}
		slices.Sort(dests)
		var buf [route.MaxHops + 1]route.Addr
		for _, d := range slices.Compact(dests) {
			r, _ := v.Routes.Route(d, buf[:0])
			if ttl := slices.Index(r.Hops, from) + 1; ttl > 0 && r.At(answering(r, ttl+1)) == to {
				on = append(on, path{v, d})
			}
		}
		p.work += uint64(len(dests))
	}
	p.hintAmong(speaker, to, hintPaths, len(on), func(i int) path { return on[i] })
}

// hintAmong has an even draw of some paths checked at a hop.
func (p *Planner) hintAmong(speaker uint32, hop route.Addr, paths, population int, at func(int) path) {
	for i := range min(population, paths) {
		o := at((i*population + p.rng.IntN(population)) / min(population, paths))
		r, _ := o.v.Routes.Route(o.dest, nil)
		ttl := slices.Index(r.Hops, hop) + 1
		// So few paths make no event that would find the rest, so none of them may stand for another.
		each := population <= paths
		// A check past the hop shows a change at the router behind it too, but not one that rejoins at once.
		for past := range 2 {
			if ttl > 0 && (each || past == i%2) {
				o.v.hinted.add(speaker, p.hintedCheck(speaker, o, r, max(answering(r, ttl+past), ttl), each))
			}
		}
	}
}

// hintedCheck leaves a mismatch to triage, unless the path is to be traced whatever its likes show.
func (p *Planner) hintedCheck(speaker uint32, o path, r route.Route, ttl int, trace bool) task {
	return checkTask(o.dest, onward(r, ttl), probe.Request, func(now route.Time, f *shard.Finding) {
		switch {
		case trace && p.differs(r, f):
			o.v.hinted.add(speaker, hintedTrace(o.dest, ttl))
		case f != nil:
			p.watched(now, o.v, f)
		}
	})
}

func (p *Planner) nextHinted(now route.Time, v *vantage) (task, bool) {
	return v.hinted.take(func(t task) bool {
		r, _ := v.Routes.Route(t.dest, nil)
		hops := around(r, 0)
		if t.kind == probe.Check {
			hops = []route.Addr{r.At(int(t.ttls[0]))}
		}
		return v.busy[t.dest] == 0 && p.book(now, pace.Pressing, p.evenRate(), hops...)
	})
}
