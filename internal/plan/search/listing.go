package search

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Far more candidates are listed than checked, so listing reads no route: a path's position in the tree says which hops it crosses.

const (
	// firstDraw of the paths at each of a zone's hops are listed at once. More follow while they are worth a look.
	firstDraw = 8
	// mostKin of a stray's origin are listed at each vantage point.
	mostKin = 384
)

// span is the paths with lo <= position < hi in a tree, which cross a hop at one TTL. So many of the hop's paths lie before them.
type span struct {
	lo, hi      routeset.Pos
	ttl, before int
}

// spans are all of one hop, in order.
type spans []span

func spansOf(tree *routeset.Tree, hop route.Addr) spans {
	nodes := tree.Find(hop)
	all := make(spans, 0, len(nodes))
	for _, n := range nodes {
		lo, hi := tree.Span(n)
		all = append(all, span{lo, hi, tree.Depth(n), all.paths()})
	}
	return all
}

func (s spans) paths() int {
	if len(s) == 0 {
		return 0
	}
	last := s[len(s)-1]
	return last.before + int(last.hi-last.lo)
}

// nth returns the position of one of the hop's paths.
func (s spans) nth(n int) routeset.Pos {
	i, _ := slices.BinarySearchFunc(s, n+1, func(at span, n int) int { return at.before - n })
	return s[i-1].lo + routeset.Pos(n-s[i-1].before)
}

// ttl returns that at which a path crosses the hop, or zero.
func (s spans) ttl(pos routeset.Pos) int {
	if i, _ := slices.BinarySearchFunc(s, pos+1, func(at span, pos routeset.Pos) int { return int(at.lo) - int(pos) }); i > 0 && pos < s[i-1].hi {
		return s[i-1].ttl
	}
	return 0
}

// listing is one zone in a vantage point's tree.
type listing struct {
	*canvass
	zone *zone
	hops []spans
	// last is the rank of the latest candidate, and mostly that of the next.
	last *rank
}

func (a *canvass) listingOf(z *zone) *listing {
	l := &listing{canvass: a, zone: z, hops: make([]spans, len(z.hops))}
	for i, hop := range z.hops {
		l.hops[i] = spansOf(a.v.Routes.Tree(), hop)
		a.e.p.Worked(uint64(len(l.hops[i])) / 8)
	}
	return l
}

// listZones lists the candidates of a few more zones.
func (a *canvass) listZones() {
	const atOnce = 8
	for n := 0; n < atOnce && len(a.drawn) < len(a.e.zones.list); n++ {
		z := a.e.zones.list[len(a.drawn)]
		a.drawn = append(a.drawn, 0)
		draws := !z.repeat && !a.e.Background && (z.stray || slices.ContainsFunc(z.hops, func(h route.Addr) bool { return !a.e.HasWide(h) }))
		if !draws && !z.stray {
			continue
		}
		l := a.listingOf(z)
		if z.stray {
			l.listKin()
		}
		if draws {
			l.draw(&a.drawn[len(a.drawn)-1], firstDraw)
		}
	}
}

func (l *listing) listKin() {
	p := l.e.p
	own, ok := p.Table.DestOf(l.zone.dest)
	if !ok {
		return
	}
	if l.byRoute(own, true); l.e.AboutDests() || !slices.ContainsFunc(l.hops, func(s spans) bool { return len(s) > 0 }) {
		return
	}
	kin := p.Atlas.Dests(p.Atlas.Class(own).Origin)
	for i, from := 0, p.rng.IntN(len(kin)+1); i < min(len(kin), mostKin); i++ {
		d := kin[(from+i)%len(kin)]
		if pos, planted := l.v.Routes.Tree().Pos(d); planted {
			l.byPosition(d, pos, true)
		} else {
			l.byRoute(d, true)
		}
	}
}

// draw lists some more of the paths at each of the zone's hops, beyond those that have been drawn. It reports whether there were any.
func (l *listing) draw(drawn *int, more int) (drew bool) {
	from := *drawn
	*drawn += more
	for h, hop := range l.zone.hops {
		if !l.zone.stray && l.e.HasWide(hop) {
			continue
		}
		moved, planted := l.v.Routes.ThroughOverlay(hop), l.hops[h].paths()
		all := planted + len(moved)
		drew = drew || from < all
		for i, stride := from, watch.Stride(max(all, 1)); i < min(from+more, all); i++ {
			if at := (i + l.pass*firstDraw) * stride % all; at >= planted {
				l.byRoute(moved[at-planted], false)
			} else {
				pos := l.hops[h].nth(at)
				l.byPosition(l.v.Routes.Tree().Dest(pos), pos, false)
			}
		}
		l.e.p.Worked(uint64(len(moved)) / 8)
	}
	return drew
}

// byPosition lists a path of the tree if it crosses the zone.
func (l *listing) byPosition(d routeset.Dest, pos routeset.Pos, kin bool) {
	crossed, last := 0, 0
	for _, s := range l.hops {
		if ttl := s.ttl(pos); ttl > 0 {
			crossed, last = crossed+1, max(last, ttl)
		}
	}
	if l.e.p.Worked(1); l.v.Routes.Overlay().Contains(uint32(d)) {
		l.byRoute(d, kin)
	} else if crossed > 0 && l.wants(d) {
		l.enlist(l.rank(crossed, kin), d, last)
	}
}

func (l *listing) byRoute(d routeset.Dest, kin bool) {
	var buf [route.MaxHops + 1]route.Addr
	if l.e.p.Worked(4); !l.wants(d) {
		return
	}
	r, _ := l.v.Routes.Route(d, buf[:0])
	if crossed, ttl := l.zone.aim(r); crossed > 0 {
		l.enlist(l.rank(crossed, kin), d, ttl)
	}
}

func (l *listing) wants(d routeset.Dest) bool { return (l.zone.stray || !l.Covers(d)) && l.Open(d) }

func (l *listing) rank(crossed int, kin bool) *rank {
	if k := l.zone.key(crossed, kin); l.last == nil || l.last.rankKey != k {
		l.last = l.rankFor(k)
	}
	return l.last
}

// redraw lists more of the likeliest ranks that have run out, if they are worth that or nothing else waits. It drops those that are spent.
func (a *canvass) redraw() {
	const atOnce = 2
	var empty []*rank
	for _, r := range a.order {
		if len(r.waiting) == 0 {
			if r.listed = r.zone != nil && !r.kin; r.listed {
				r.worth, empty = r.chance(), append(empty, r)
			}
		}
	}
	idle := !slices.ContainsFunc(a.order, func(r *rank) bool { return r.zone != nil && len(r.waiting) > 0 })
	slices.SortStableFunc(empty, byWorth)
	for _, r := range empty[:min(len(empty), atOnce)] {
		if i := slices.Index(a.e.zones.list, r.zone); r.worth >= worthLooking || idle {
			r.listed = i < len(a.drawn) && a.listingOf(r.zone).draw(&a.drawn[i], min(3*a.drawn[i], a.v.Budget()/(2*len(r.zone.hops))+firstDraw)) || len(r.waiting) > 0
		}
	}
	a.order = slices.DeleteFunc(a.order, func(r *rank) bool { return !r.listed })
}
