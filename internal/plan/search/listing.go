package search

import (
	"iter"
	"slices"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A zone may have millions of candidates, of which a few are checked. So paths are listed only when a probe is free for
// them: a few at first, and four times as many whenever those are spent.

const (
	// firstDraw of the paths in each stratum are listed at first.
	firstDraw = 2
	// firstKin of a stray's origin are gone through at first, and mostKin at each vantage point in all.
	firstKin, mostKin = 32, 384
)

// listing is how far a pass has got with a lead.
type listing struct {
	// crossed is the lead's, or zero if there is none.
	crossed uint8
	opened  bool
	// kin counts the destinations that it has gone through.
	kin uint16
}

func (a *canvass) listing(l lead) *listing {
	if l.kin {
		return &a.listings[2*l.zone.index+1]
	}
	return &a.listings[2*l.zone.index]
}

// admitZones gives a few more zones their leads, if any path may cross them.
func (a *canvass) admitZones() {
	const atOnce = 16
	p, routes := a.e.p, a.v.Routes
	for n := 0; n < atOnce && a.zoned < len(a.e.zones.list); n, a.zoned = n+1, a.zoned+1 {
		z, crossed := a.e.zones.list[a.zoned], uint8(0)
		a.listings = append(a.listings, listing{}, listing{})
		all := !z.repeat && !a.e.Background
		if !all && !z.stray {
			continue
		}
		for i, id := range z.numbered(p.Table) {
			if routes.MayCross(id) && !a.covers(z, z.hops[i]) {
				crossed++
			}
		}
		admit := func(l lead) {
			a.listing(l).crossed = l.crossed
			a.admit(place{lead: l})
		}
		if p.Worked(1); z.stray && (crossed > 0 || slices.Contains(z.hops, z.dest)) {
			admit(lead{z, max(crossed, 1), true})
		}
		if all && crossed > 0 {
			admit(lead{z, crossed, false})
		}
	}
}

// covers reports whether a site sees to all the paths at one of a zone's hops.
func (a *canvass) covers(z *zone, hop route.Addr) bool { return !z.stray && a.e.HasWide(hop) }

// list lists some paths for the first place, which has none waiting.
func (a *canvass) list() {
	first := a.order[0]
	a.demote(0)
	switch r := first.rank; {
	case r != nil:
		if r.more = false; r.kin {
			a.listKin(r.zone)
		} else {
			a.draw(r)
		}
		if len(r.waiting) == 0 {
			r.looks += 1 + r.looks/4 // where other work has nearly all its paths, it must not stay at the front
		}
	case first.zone == nil:
		a.listOrigins()
		a.admit(place{})
	case first.kin:
		a.listing(first.lead).opened = true
		a.listKin(first.zone)
	default:
		a.listing(first.lead).opened = true
		a.draw(a.rankFor(first.zone.key(int(first.crossed), false)))
	}
}

// listKin goes through some more of a stray's origin. The ranks that gain by it may ask for the next.
func (a *canvass) listKin(z *zone) {
	p, tree, done := a.e.p, a.v.Routes.Tree(), &a.listing(lead{zone: z, kin: true}).kin
	own, ok := p.Table.DestOf(z.dest)
	if !ok {
		return
	}
	if *done == 0 {
		a.listByRoute(z, own, true)
	}
	kin := p.Atlas.Dests(p.Atlas.Class(own).Origin)
	from, all := int(*done), min(len(kin), mostKin)
	to := min(max(4*from, firstKin), all)
	if a.e.AboutDests() || from >= to {
		return
	}
	*done = uint16(to)
	var spans []span
	sorted := false
	start, stride := int(term.Mix(uint32(own), uint32(a.pass+a.v.Index))>>8), watch.Stride(len(kin))
	for i := from; i < to; i++ {
		d := kin[(start+i*stride)%len(kin)]
		if d == own || !a.Open(d) {
			continue
		}
		var crossed, ttl int
		// A few routes are quicker to read than a busy hop's spans.
		if pos, ok := tree.Pos(d); ok && (sorted || to-i > 4) && !a.v.Routes.Overlay().Contains(uint32(d)) {
			if !sorted {
				spans, sorted = p.sorter.spansOf(tree, z.numbered(p.Table)), true
			}
			s := spanAt(spans, pos)
			crossed, ttl = s.crossed(), s.ttl
		} else {
			crossed, ttl = z.aim(a.route(d))
		}
		if crossed > 0 {
			r := a.rankFor(z.key(crossed, true))
			r.more = to < all
			a.enlist(r, d, ttl)
		}
	}
	p.Worked(uint64(len(spans) + to - from))
}

// draw lists some more of a rank's paths, and the first of the zone's other ranks.
func (a *canvass) draw(r *rank) {
	p, z, tree, from := a.e.p, r.zone, a.v.Routes.Tree(), r.drawn
	r.drawn += min(max(3*from, firstDraw), a.v.Budget()/2+firstDraw)
	// Each pass starts elsewhere.
	turns := func(r *rank, from, all int) iter.Seq[int] {
		r.more = r.more || r.drawn < all
		return func(yield func(int) bool) {
			for i, stride := from, watch.Stride(max(all, 1)); i < min(r.drawn, all) && yield((i+a.pass*4*firstDraw)*stride%all); i++ {
				p.Worked(2)
			}
		}
	}
	spans, planted, covered := p.sorter.spansOf(tree, z.numbered(p.Table)), 0, uint64(0)
	p.Worked(uint64(len(spans)))
	for _, s := range spans {
		planted += int(s.hi - s.lo)
	}
	for i, id := range z.ids {
		if a.covers(z, z.hops[i]) {
			covered |= 1 << i
			continue
		}
		// The overlay's routes must be read. Where they are few, they wait for the second draw.
		overlaid, first := a.v.Routes.CountOverlaid(id), from
		if from <= firstDraw {
			first = 0
		}
		if from == 0 && 8*overlaid < planted {
			continue
		}
		for at := range turns(r, first, overlaid) {
			a.listByRoute(z, a.v.Routes.NthOverlaid(id, at), false)
		}
	}
	begun := make([]*rank, 0, 8)
	for t := range strataOf(slices.DeleteFunc(spans, func(s span) bool { return s.hops&covered != 0 })) {
		to, from := r, from
		if crossed := t[0].crossed(); crossed != r.crossed {
			if to, from = a.rankFor(z.key(crossed, false)), 0; to.drawn == 0 {
				to.drawn, begun = firstDraw, append(begun, to)
			} else if !slices.Contains(begun, to) {
				continue
			}
		}
		for at := range turns(to, from, t.paths()) {
			pos, ttl := t.nth(at)
			if d := tree.Dest(pos); a.wants(z, d) {
				a.enlist(to, d, ttl)
			}
		}
	}
	for _, r := range append(begun, r) {
		a.raise(r)
	}
}

// route returns a path's, which is good until the next.
func (a *canvass) route(d routeset.Dest) route.Route {
	r, _ := a.v.Routes.Route(d, a.e.p.hops[:0])
	return r
}

func (a *canvass) listByRoute(z *zone, d routeset.Dest, kin bool) {
	if a.e.p.Worked(4); !a.wants(z, d) {
		return
	}
	if crossed, ttl := z.aim(a.route(d)); crossed > 0 {
		a.enlist(a.rankFor(z.key(crossed, kin)), d, ttl)
	}
}

func (a *canvass) wants(z *zone, d routeset.Dest) bool { return (z.stray || !a.Covers(d)) && a.Open(d) }
