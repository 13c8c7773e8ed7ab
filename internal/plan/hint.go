package plan

import (
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// hintPaths is how many of the shard's paths through a hop a hint has checked, and hintDests how many destinations
	// of a prefix it has traced from every vantage point.
	hintPaths = 16
	hintDests = 2
	// mostHinted wait at one vantage point. In a flood the newest are the ones that matter.
	mostHinted = 128
)

// Hint has a few of the paths that a hint concerns probed at once. A hint alone reports nothing.
func (p *Planner) Hint(now route.Time, h event.Hint) {
	if p.drawn.at == 0 {
		p.refresh(now)
	}
	for _, hop := range h.Hops {
		p.hintHop(hop, hintPaths)
	}
	if h.AS != 0 {
		hops := p.atlas.Within(h.AS)
		most := hintPaths * len(p.vantages)
		for _, i := range p.rng.Perm(len(hops))[:min(len(hops), most)] {
			p.hintHop(p.table.Hop(hops[i]), min(max(most/len(hops), 1), hintPaths))
		}
	}
	prefix, err := netip.ParsePrefix(h.Prefix)
	if err != nil {
		return
	}
	dests := p.atlas.In(prefix)
	for i := 0; i < hintDests && i < len(dests); i++ {
		for _, v := range p.vantages {
			t := traceTask(dests[(p.rng.IntN(len(dests)/min(len(dests), hintDests))*hintDests+i)%len(dests)], 0, probe.Triage)
			t.spreads, t.hinted = true, true
			v.hint(t)
		}
	}
}

func (v *vantage) hint(t task) {
	if !slices.ContainsFunc(v.hinted, func(o task) bool { return o.dest == t.dest && o.ttls == t.ttls }) {
		v.hinted = newest(append(v.hinted, t), mostHinted)
	}
}

func (p *Planner) hintHop(hop route.Addr, paths int) {
	population, at := p.population(cause.Cell{Hop: hop}, 0)
	for i := range min(population, paths) {
		o := at((i*population + p.rng.IntN(population)) / min(population, paths))
		r, _ := o.v.Routes.Route(o.dest, nil)
		ttl := slices.Index(r.Hops, hop) + 1
		// So few paths make no event that would find the rest, so none of them may stand for another.
		each := population <= paths
		// A check past the hop shows a change at the router behind it too, but not one that rejoins at once.
		for past := range 2 {
			if ttl > 0 && (each || past == i%2) {
				o.v.hint(p.hintedCheck(o, r, max(answering(r, ttl+past), ttl), each))
			}
		}
	}
}

// hintedCheck leaves a mismatch to triage, unless the path is to be traced whatever its likes show.
func (p *Planner) hintedCheck(o path, r route.Route, ttl int, trace bool) task {
	return checkTask(o.dest, onward(r, ttl), probe.Triage, func(now route.Time, f *shard.Finding) {
		switch {
		case trace && p.differs(r, f):
			t := traceTask(o.dest, ttl, probe.Triage)
			t.spreads, t.hinted = true, true
			o.v.hint(t)
		case f != nil:
			p.watched(now, o.v, f)
		}
	})
}

func (p *Planner) nextHinted(now route.Time, v *vantage) (task, bool) {
	for i, t := range slices.Backward(newest(v.hinted, refusals)) {
		i += max(len(v.hinted)-refusals, 0)
		r, _ := v.Routes.Route(t.dest, nil)
		hops := around(r, 0)
		if t.kind == probe.Check {
			hops = []route.Addr{r.At(int(t.ttls[0]))}
		}
		if v.busy[t.dest] == 0 && p.book(now, pace.Pressing, p.evenRate(), hops...) {
			v.hinted = slices.Delete(v.hinted, i, i+1)
			return t, true
		}
	}
	return task{}, false
}
