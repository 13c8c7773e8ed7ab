package search

import (
	"iter"
	"slices"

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
			a.listKin(z)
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
			a.queue(a.rankFor(z.key(crossed, false)))
		}
	}
}

// covers reports whether a site sees to all the paths at one of a zone's hops.
func (a *canvass) covers(z *zone, hop route.Addr) bool { return !z.stray && a.e.HasWide(hop) }

func (a *canvass) listKin(z *zone) {
	p, tree := a.e.p, a.v.Routes.Tree()
	own, ok := p.Table.DestOf(z.dest)
	if !ok {
		return
	}
	if a.listByRoute(z, own, true); a.e.AboutDests() {
		return
	}
	kin := p.Atlas.Dests(p.Atlas.Class(own).Origin)
	// A few routes are quicker to read than a busy hop's spans.
	const few = 8
	var spans []span
	if len(kin) > few {
		if spans = spansOf(tree, z.hops); len(spans) == 0 {
			return
		}
	} else if !slices.ContainsFunc(z.hops, func(h route.Addr) bool { return len(tree.Find(h)) > 0 }) {
		return
	}
	for i, from := 0, p.rng.IntN(len(kin)+1); i < min(len(kin), mostKin); i++ {
		d := kin[(from+i)%len(kin)]
		if pos, planted := tree.Pos(d); !planted || spans == nil || a.v.Routes.Overlay().Contains(uint32(d)) {
			a.listByRoute(z, d, true)
		} else if s := spanAt(spans, pos); s.hops != 0 && a.wants(z, d) {
			a.enlist(a.rankFor(z.key(s.crossed(), true)), d, s.ttl)
		}
	}
	p.Worked(uint64(len(spans) + min(len(kin), mostKin)))
}

// draw lists some more of a rank's paths, and reports whether there were any. The first draw makes the ranks of the zone's other paths.
func (a *canvass) draw(r *rank) (drew bool) {
	z, tree, from := r.zone, a.v.Routes.Tree(), r.drawn
	r.drawn += min(max(3*from, firstDraw), a.v.Budget()/2+firstDraw)
	// Each pass starts elsewhere.
	turns := func(all int) iter.Seq[int] {
		drew = drew || from < all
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
				a.queue(other)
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
	return drew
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

// refill lists more of the likeliest ranks that are empty, if they belong at the front. It drops those that are spent.
func (a *canvass) refill() {
	bar := 0.0
	if len(a.order) > front {
		bar = a.order[front].worth
	}
	var empty []*rank
	for _, r := range a.order {
		if len(r.waiting) == 0 {
			if r.listed = r.zone != nil && !r.kin; r.listed {
				if r.worth = r.chance(); r.worth > bar {
					empty = append(empty, r)
				}
			}
		}
	}
	slices.SortStableFunc(empty, byWorth)
	for _, r := range empty[:min(len(empty), front/2)] {
		if r.listed = a.draw(r) || len(r.waiting) > 0; len(r.waiting) == 0 {
			r.looks++ // where other work has nearly all its paths, it must not stay at the front
		}
	}
	a.order = slices.DeleteFunc(a.order, func(r *rank) bool { return !r.listed })
}
