package plan

import (
	"net/netip"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// hintPaths is how many paths of each vantage point a hint has probed.
const hintPaths = 8

// Request has a path traced at once.
func (p *Planner) Request(_ route.Time, vp *shard.VantagePoint, d routeset.Dest) {
	v := p.vantage(vp)
	v.urgent = slices.Insert(v.urgent, 0, p.traceTask(d, 0, probe.Request))
}

// Hint has a few of the paths that a hint concerns checked at once. They count as the watch's checks do,
// so a hint alone reports nothing.
func (p *Planner) Hint(now route.Time, h event.Hint) {
	p.refresh(now)
	inAS := func(a route.Addr) bool { return h.AS != 0 && p.cfg.ASOf(a) == h.AS }
	concerns := func(a route.Addr) bool { return a.Answers() && (slices.Contains(h.Hops, a) || inAS(a)) }
	dests := roaring.New()
	if prefix, err := netip.ParsePrefix(h.Prefix); err == nil {
		for d := range routeset.Dest(p.table.Dests()) {
			if prefix.Contains(p.table.Addr(d).IP()) {
				dests.Add(uint32(d))
			}
		}
	}
	verdicts := map[routeset.HopID]bool{}
	for _, v := range p.vantages {
		paths := roaring.And(dests, v.Routes.Tracked())
		for _, hop := range h.Hops {
			// A link's ends are drawn from apart, or a busy one would crowd out the other.
			for _, d := range p.some(v.Routes.Through(hop), hintPaths/len(h.Hops)) {
				paths.Add(d)
			}
		}
		for n := routeset.Node(1); h.AS != 0 && int(n) < v.tree.Nodes(); n++ {
			in, known := verdicts[v.tree.HopID(n)]
			if !known {
				in = concerns(v.tree.Hop(n))
				verdicts[v.tree.HopID(n)] = in
			}
			if lo, hi := v.tree.Span(n); in {
				paths.Add(uint32(v.tree.Dest(lo + routeset.Pos(p.rng.IntN(int(hi-lo))))))
			}
		}
		for _, d := range p.some(paths, hintPaths) {
			p.checkHinted(now, v, routeset.Dest(d), concerns)
		}
	}
}

// checkHinted aims at the last hop that the hint concerns.
func (p *Planner) checkHinted(now route.Time, v *vantage, d routeset.Dest, concerns func(route.Addr) bool) {
	r, _ := v.Routes.Route(d, nil)
	ttl := len(r.Hops)
	for ttl > 0 && !concerns(r.At(ttl)) {
		ttl--
	}
	var o probe.Order
	if p.aimWatch(now, path{v, d}, r, ttl, &o) {
		v.urgent = append(v.urgent, task{kind: probe.Check, purpose: probe.Request, ttls: o.TTLs, job: job{dest: d, done: func(now route.Time, f *shard.Finding) {
			if f != nil {
				p.watched(now, v, f)
			}
		}}})
	}
}
