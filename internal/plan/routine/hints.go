package routine

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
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
func (p *Routine) Hint(given route.Time, h event.Hint) {
	by := hinter{h.Speaker, given, rand.New(rand.NewPCG(p.Seed^uint64(p.Shard), uint64(given)))}
	// Each end of a link is the hop that the paths of one direction show.
	for _, hop := range h.Hops {
		p.hintHop(by, hop, hintPaths)
	}
	if len(h.Hops) == 2 {
		p.hintLink(by, h.Hops[0], h.Hops[1])
		p.hintLink(by, h.Hops[1], h.Hops[0])
	}
	if h.AS != 0 {
		hops := p.Atlas.Within(h.AS)
		most := hintPaths * len(p.vantages)
		for _, i := range by.rng.Perm(len(hops))[:min(len(hops), most)] {
			p.hintHop(by, p.Table.Hop(hops[i]), min(max(most/len(hops), 1), hintPaths))
		}
		// In some ASes only the destinations answer.
		if len(hops) == 0 {
			p.hintDests(by, p.Atlas.Dests(atlas.Origin(h.AS)))
		}
	}
	if prefix, err := netip.ParsePrefix(h.Prefix); err == nil {
		p.hintDests(by, p.Atlas.In(prefix))
	}
}

func (p *Routine) hintDests(by hinter, dests []routeset.Dest) {
	for i := 0; i < hintDests && i < len(dests); i++ {
		for _, v := range p.vantages {
			d := dests[(by.rng.IntN(len(dests)/min(len(dests), hintDests))*hintDests+i)%len(dests)]
			p.queueHinted(by, v, hintedTrace(d, 0))
		}
	}
}

// queueHinted leaves out what has been probed for a hint that an earlier leader had.
func (p *Routine) queueHinted(by hinter, v *Beat, t spend.Task) {
	if by.given < p.Start {
		if _, checked := v.Routes.Times(t.Dest); t.Kind == probe.Check && checked > by.given {
			return
		}
		t.UnlessTraced = by.given
	}
	if !v.tracedFor(t) {
		v.hinted.add(by.speaker, t)
	}
}

func (v *Beat) tracedFor(t spend.Task) bool {
	if t.UnlessTraced == 0 {
		return false
	}
	measured, _ := v.Routes.Times(t.Dest)
	return measured > t.UnlessTraced
}

func hintedTrace(d routeset.Dest, ttl int) spend.Task {
	t := spend.TraceTask(d, ttl, probe.Request)
	t.Spreads, t.Hinted = true, true
	return t
}

func (p *Routine) hintHop(by hinter, hop route.Addr, paths int) {
	population, at := p.sifter.Population(cause.Cell{Hop: hop}, 0)
	p.hintAmong(by, hop, paths, population, at)
}

// hintLink hints at the paths that come to one hop from another. They may be very few of either's.
func (p *Routine) hintLink(by hinter, from, to route.Addr) {
	var on []scene.Path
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
			if ttl := slices.Index(r.Hops, from) + 1; ttl > 0 && r.At(term.Answering(r, ttl+1)) == to {
				on = append(on, scene.Path{V: v.Vantage, Dest: d})
			}
		}
		p.Worked(uint64(len(dests)))
	}
	p.hintAmong(by, to, hintPaths, len(on), func(i int) scene.Path { return on[i] })
}

// hintAmong has an even draw of some paths checked at a hop.
func (p *Routine) hintAmong(by hinter, hop route.Addr, paths, population int, at func(int) scene.Path) {
	for i := range min(population, paths) {
		o := at((i*population + by.rng.IntN(population)) / min(population, paths))
		r, _ := o.V.Routes.Route(o.Dest, nil)
		ttl := slices.Index(r.Hops, hop) + 1
		// So few paths make no event that would find the rest, so none of them may stand for another.
		each := population <= paths
		// A check past the hop shows a change at the router behind it too, but not one that rejoins at once.
		for past := range 2 {
			if ttl > 0 && (each || past == i%2) {
				p.queueHinted(by, p.BeatOf(o.V), p.hintedCheck(by, o, r, max(term.Answering(r, ttl+past), ttl), each))
			}
		}
	}
}

// hintedCheck leaves a mismatch to triage, unless the path is to be traced whatever its likes show.
func (p *Routine) hintedCheck(by hinter, o scene.Path, r route.Route, ttl int, trace bool) spend.Task {
	return spend.CheckTask(o.Dest, spend.Onward(r, ttl), probe.Request, func(now route.Time, f *shard.Finding) {
		switch {
		case trace && p.evidence.Differs(r, f):
			p.BeatOf(o.V).hinted.add(by.speaker, hintedTrace(o.Dest, ttl))
		case f != nil:
			p.sifter.Watched(now, o.V, f)
		}
	})
}

func (p *Routine) nextHinted(now route.Time, v *Beat) (spend.Task, bool) {
	v.hinted.drop(v.tracedFor) // the prober had them in hand
	return v.hinted.take(func(t spend.Task) bool {
		r, _ := v.Routes.Route(t.Dest, nil)
		hops := spend.Around(r, 0)
		if t.Kind == probe.Check {
			hops = []route.Addr{r.At(int(t.TTLs[0]))}
		}
		return !v.IsBusy(t.Dest) && p.spend.Book(now, pace.Pressing, p.spend.EvenRate(), hops...)
	})
}

// noticeSevered has a few paths traced when a site is cut off over their IP version alone.
// They may be so small a part of its paths that the watch would not come to them for minutes.
func (p *Routine) noticeSevered(v *Beat) {
	was := v.chores.severed
	v.chores.severed = slices.ContainsFunc(v.Stops.Sides, func(s watched.Stops) bool { return s.Doing == watched.CutOff })
	if was || !v.chores.severed {
		return
	}
	var cut []routeset.Dest
	for d := range routeset.Dests(v.Routes.Tracked()) {
		if v.Stops.Side(p.Table.Addr(d)).Doing == watched.CutOff {
			cut = append(cut, d)
		}
	}
	for i, n := 0, min(len(cut), hintPaths); i < n; i++ {
		v.hinted.add(0, hintedTrace(cut[i*len(cut)/n], 0))
	}
}
