package search

import (
	"iter"
	"slices"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A zone may have millions of candidates, of which a few are checked. So a rank is filled only when it is near the front.

const (
	// firstDraw of the paths in each stratum are listed at once. More follow while they are worth a look.
	firstDraw = 8
	// mostKin of a stray's origin are listed at each vantage point.
	mostKin = 384
	// front is how many ranks may be asked between two sortings.
	front = 16
)

// listZones gives a few more zones a rank, for the paths that cross most of each.
func (a *canvass) listZones() {
	const atOnce = 8
	for n := 0; n < atOnce && a.zoned < len(a.e.zones.list); n, a.zoned = n+1, a.zoned+1 {
		z := a.e.zones.list[a.zoned]
		if z.stray {
			a.listKin(z, nil)
		}
		if z.repeat || a.e.Background {
			continue
		}
		crossed := 0
		for _, hop := range z.hops {
			if !a.covers(z, hop) && (len(a.v.Routes.Tree().Find(hop)) > 0 || a.v.Routes.Count(hop) > 0) {
				crossed++
			}
		}
		if crossed > 0 {
			a.expect(a.rankFor(z.key(crossed, false)))
		}
	}
}

// covers reports whether a site sees to all the paths at one of a zone's hops.
func (a *canvass) covers(z *zone, hop route.Addr) bool { return !z.stray && a.e.HasWide(hop) }

// listKin lists the first few of a stray's origin in each rank, or else more of one rank's.
func (a *canvass) listKin(z *zone, only *rank) {
	p, tree := a.e.p, a.v.Routes.Tree()
	own, ok := p.Table.DestOf(z.dest)
	if !ok {
		return
	}
	from, to := 0, firstDraw
	planted := slices.ContainsFunc(z.hops, func(h route.Addr) bool { return len(tree.Find(h)) > 0 })
	if only != nil {
		from = max(only.drawn, firstDraw)
		to, only.drawn = 4*from, 4*from
	} else if planted || a.v.Routes.Overlay().Contains(uint32(own)) || slices.Contains(z.hops, z.dest) {
		a.listByRoute(z, own, true)
	}
	if a.e.AboutDests() || !planted {
		return
	}
	var buf [route.MaxHops + 1]route.Addr
	var found [route.MaxHops + 1]int
	var spans []span
	kin := p.Atlas.Dests(p.Atlas.Class(own).Origin)
	if len(kin) > firstDraw { // a few routes are quicker to read than a busy hop's spans
		spans = spansOf(tree, z.hops)
	}
	for i, start := 0, int(term.Mix(uint32(own), uint32(a.pass+a.v.Index))>>8); i < min(len(kin), mostKin); i++ {
		var crossed, ttl int
		d := kin[(start+i)%len(kin)]
		if pos, ok := tree.Pos(d); ok && spans != nil && !a.v.Routes.Overlay().Contains(uint32(d)) {
			s := spanAt(spans, pos)
			crossed, ttl = s.crossed(), s.ttl
		} else {
			r, _ := a.v.Routes.Route(d, buf[:0])
			crossed, ttl = z.aim(r)
		}
		if crossed = min(crossed, len(z.hops)); crossed == 0 || only != nil && crossed != only.crossed {
			continue
		}
		switch found[crossed]++; {
		case found[crossed] == to+1:
			a.expect(a.rankFor(z.key(crossed, true)))
		case found[crossed] > from && found[crossed] <= to && a.wants(z, d):
			a.enlist(a.rankFor(z.key(crossed, true)), d, ttl)
		}
	}
	p.Worked(uint64(len(spans) + min(len(kin), mostKin)))
}

// expect notes that a rank has paths which are not listed.
func (a *canvass) expect(r *rank) {
	r.more = true
	a.queue(r)
}

// draw lists some more of a rank's paths, and makes the ranks of the zone's other paths.
func (a *canvass) draw(r *rank) {
	if r.more = false; r.kin {
		a.listKin(r.zone, r)
		return
	}
	z, tree, from := r.zone, a.v.Routes.Tree(), r.drawn
	r.drawn += min(max(3*from, firstDraw), a.v.Budget()/2+firstDraw)
	// Each pass starts elsewhere.
	turns := func(all int) iter.Seq[int] {
		r.more = r.more || r.drawn < all
		return func(yield func(int) bool) {
			for i, stride := from, watch.Stride(max(all, 1)); i < min(r.drawn, all) && yield((i+a.pass*firstDraw)*stride%all); i++ {
				a.e.p.Worked(2)
			}
		}
	}
	covered := uint64(0)
	for i, hop := range z.hops {
		if a.covers(z, hop) {
			covered |= 1 << i
			continue
		}
		moved := a.v.Routes.ThroughOverlay(hop)
		for at := range turns(len(moved)) {
			a.listByRoute(z, moved[at], false)
		}
		a.e.p.Worked(uint64(len(moved)) / 8)
	}
	spans := spansOf(tree, z.hops)
	a.e.p.Worked(uint64(len(spans)))
	for _, t := range strataOf(slices.DeleteFunc(spans, func(s span) bool { return s.hops&covered != 0 })) {
		if crossed := t.spans[0].crossed(); crossed != r.crossed {
			if other := a.rankFor(z.key(crossed, false)); other.drawn == 0 {
				a.expect(other)
			}
			continue
		}
		for at := range turns(t.paths()) {
			pos, ttl := t.nth(at)
			if d := tree.Dest(pos); a.wants(z, d) {
				a.enlist(r, d, ttl)
			}
		}
	}
}

func (a *canvass) listByRoute(z *zone, d routeset.Dest, kin bool) {
	var buf [route.MaxHops + 1]route.Addr
	if a.e.p.Worked(4); !a.wants(z, d) {
		return
	}
	r, _ := a.v.Routes.Route(d, buf[:0])
	if crossed, ttl := z.aim(r); crossed > 0 {
		a.enlist(a.rankFor(z.key(crossed, kin)), d, ttl)
	}
}

func (a *canvass) wants(z *zone, d routeset.Dest) bool { return (z.stray || !a.Covers(d)) && a.Open(d) }

// refill lists more of the likeliest ranks that are empty, if they belong at the front. It drops those that are spent,
// and leaves the other empty ones last, likeliest first.
func (a *canvass) refill() {
	bar := 0.0
	if len(a.order) > front {
		bar = a.order[front].worth
	}
	var empty []*rank
	a.order = slices.DeleteFunc(a.order, func(r *rank) bool {
		if len(r.waiting) > 0 {
			return false
		}
		if r.listed = r.more; r.more {
			r.worth, empty = r.chance(), append(empty, r)
		}
		return true
	})
	slices.SortStableFunc(empty, byWorth)
	a.order = append(a.order, empty...)
	for _, r := range empty[:min(len(empty), front/2)] {
		if r.worth <= bar {
			break
		}
		if a.draw(r); len(r.waiting) == 0 {
			r.looks++ // where other work has nearly all its paths, it must not stay at the front
		}
	}
}
