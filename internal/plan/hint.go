package plan

import (
	"math/rand/v2"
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

// hinter is who gave a hint, and when. Its draws depend on that alone, so that every leader picks the same paths.
type hinter struct {
	speaker uint32
	given   route.Time
	rng     *rand.Rand
}

// Hint has a few of the paths that a hint concerns probed at once. A hint alone reports nothing.
func (p *Planner) Hint(now, given route.Time, h event.Hint) {
	by := hinter{h.Speaker, given, rand.New(rand.NewPCG(p.cfg.Seed^uint64(p.cfg.Shard), uint64(given)))}
	if p.drawn == nil {
		p.refresh(now)
	}
	// Each end of a link is the hop that the paths of one direction show.
	for _, hop := range h.Hops {
		p.hintHop(by, hop, hintPaths)
	}
	if len(h.Hops) == 2 {
		p.hintLink(by, h.Hops[0], h.Hops[1])
		p.hintLink(by, h.Hops[1], h.Hops[0])
	}
	if h.AS != 0 {
		hops := p.atlas.Within(h.AS)
		most := hintPaths * len(p.vantages)
		for _, i := range by.rng.Perm(len(hops))[:min(len(hops), most)] {
			p.hintHop(by, p.table.Hop(hops[i]), min(max(most/len(hops), 1), hintPaths))
		}
		// In some ASes only the destinations answer.
		if len(hops) == 0 {
			p.hintDests(by, p.atlas.Dests(atlas.Origin(h.AS)))
		}
	}
	if prefix, err := netip.ParsePrefix(h.Prefix); err == nil {
		p.hintDests(by, p.atlas.In(prefix))
	}
}

func (p *Planner) hintDests(by hinter, dests []routeset.Dest) {
	for i := 0; i < hintDests && i < len(dests); i++ {
		for _, v := range p.vantages {
			d := dests[(by.rng.IntN(len(dests)/min(len(dests), hintDests))*hintDests+i)%len(dests)]
			p.queueHinted(by, v, hintedTrace(d, 0))
		}
	}
}

// queueHinted leaves out what has been probed for a hint that an earlier leader had.
func (p *Planner) queueHinted(by hinter, v *vantage, t task) {
	if by.given < p.start {
		if _, checked := v.Routes.Times(t.dest); t.kind == probe.Check && checked > by.given {
			return
		}
		t.unlessTraced = by.given
	}
	if !v.tracedFor(t) {
		v.hinted.add(by.speaker, t)
	}
}

func (v *vantage) tracedFor(t task) bool {
	if t.unlessTraced == 0 {
		return false
	}
	measured, _ := v.Routes.Times(t.dest)
	return measured > t.unlessTraced
}

func hintedTrace(d routeset.Dest, ttl int) task {
	t := traceTask(d, ttl, probe.Request)
	t.spreads, t.hinted = true, true
	return t
}

func (p *Planner) hintHop(by hinter, hop route.Addr, paths int) {
	population, at := p.population(cause.Cell{Hop: hop}, 0)
	p.hintAmong(by, hop, paths, population, at)
}

// hintLink hints at the paths that come to one hop from another. They may be very few of either's.
func (p *Planner) hintLink(by hinter, from, to route.Addr) {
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
	p.hintAmong(by, to, hintPaths, len(on), func(i int) path { return on[i] })
}

// hintAmong has an even draw of some paths checked at a hop.
func (p *Planner) hintAmong(by hinter, hop route.Addr, paths, population int, at func(int) path) {
	for i := range min(population, paths) {
		o := at((i*population + by.rng.IntN(population)) / min(population, paths))
		r, _ := o.v.Routes.Route(o.dest, nil)
		ttl := slices.Index(r.Hops, hop) + 1
		// So few paths make no event that would find the rest, so none of them may stand for another.
		each := population <= paths
		// A check past the hop shows a change at the router behind it too, but not one that rejoins at once.
		for past := range 2 {
			if ttl > 0 && (each || past == i%2) {
				p.queueHinted(by, o.v, p.hintedCheck(by, o, r, max(answering(r, ttl+past), ttl), each))
			}
		}
	}
}

// hintedCheck leaves a mismatch to triage, unless the path is to be traced whatever its likes show.
func (p *Planner) hintedCheck(by hinter, o path, r route.Route, ttl int, trace bool) task {
	return checkTask(o.dest, onward(r, ttl), probe.Request, func(now route.Time, f *shard.Finding) {
		switch {
		case trace && p.differs(r, f):
			o.v.hinted.add(by.speaker, hintedTrace(o.dest, ttl))
		case f != nil:
			p.watched(now, o.v, f)
		}
	})
}

func (p *Planner) nextHinted(now route.Time, v *vantage) (task, bool) {
	v.hinted.drop(v.tracedFor) // the prober had them in hand
	return v.hinted.take(func(t task) bool {
		r, _ := v.Routes.Route(t.dest, nil)
		hops := around(r, 0)
		if t.kind == probe.Check {
			hops = []route.Addr{r.At(int(t.ttls[0]))}
		}
		return v.busy[t.dest] == 0 && p.book(now, pace.Pressing, p.evenRate(), hops...)
	})
}
