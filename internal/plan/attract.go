package plan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// A failure moves the paths that crossed it, but a new link or policy draws paths off hops that have nothing in
// common. Those are looked for at the hops where others left or rejoined their routes, and among the origins behind the new link.

const (
	maxEnds = 16
	// An AS with more than smallAS known hops has too much behind it to narrow anything down.
	smallAS = 800
)

// endsOf returns the hops at which a change left and rejoined its route, if the other paths through them are worth searching.
func (q *inquiry) endsOf(now route.Time, ch *change, z route.Zone) (ends []event.End) {
	p := q.p
	if !p.uses(neighbours) || len(q.ends) >= maxEnds || now.Sub(q.opened) < headStart && !q.dark() {
		return nil
	}
	wide := len(q.movedOrigins) >= manyOrigins
	novel := slices.ContainsFunc(z.New, func(h route.Addr) bool { return h.Answers() && p.crossing(h) == 0 })
	for _, hop := range []route.Addr{z.Branch, z.Join} {
		_, known := q.leads[hop]
		small := p.load(hop) <= leadFloor*leadRatio+4*q.panel.paths
		switch {
		case known || !hop.Answers() || hop == p.table.Addr(ch.key.Dest):
		case q.dark() && (wide || small), wide && hop == z.Branch && !q.explains(ch), wide && novel && small:
			ends = append(ends, event.End{Hop: hop, Join: hop == z.Join})
		}
	}
	return ends
}

// explains reports whether a change left a hop that no path has kept.
func (q *inquiry) explains(ch *change) bool {
	return slices.ContainsFunc(q.failed, func(h route.Addr) bool { return ch.old.Crosses(h) && !ch.new.Crosses(h) })
}

// suspectBehind makes suspects of the origins that lie behind the ASes which a path now enters by a new link.
func (s *search) suspectBehind(ch *change, z route.Zone) {
	q, p := s.q, s.q.p
	novel := slices.IndexFunc(z.New, func(h route.Addr) bool { return h.Answers() && p.crossing(h) == 0 })
	if novel < 0 || !p.uses(follow) || ch.new.Stop.Broken() {
		return
	}
	var positions []uint32
	for _, hop := range z.New[novel:] {
		as := p.cfg.ASOf(hop)
		if as == 0 || p.enters(ch.old.Hops, as) || as == p.cfg.ASOf(p.table.Addr(ch.key.Dest)) || slices.Contains(s.entered, as) {
			continue
		}
		s.entered = append(s.entered, as)
		for _, o := range q.originsBehind(as) {
			for _, d := range p.origins.dests[o] {
				if pos, ok := s.tree.Pos(d); ok {
					positions = append(positions, uint32(pos))
				}
			}
		}
	}
	if len(positions) > 0 {
		s.near.AddMany(positions)
		s.widen(roaring.BitmapOf(positions...))
	}
}

// originsBehind returns the origins that some stored route reaches through an AS.
func (q *inquiry) originsBehind(as route.ASN) []origin {
	if found, ok := q.behind[as]; ok {
		return found
	}
	p, set := q.p, roaring.New()
	hops := p.origins.hopsOf(p, as)
	for _, v := range p.vantages[:min(len(p.vantages), smallAS*32/(len(hops)+1))] {
		for _, id := range hops {
			for _, n := range v.tree.FindID(id) {
				// A hop that much of the tree lies behind is on the vantage point's own way up.
				for pos, hi := v.tree.Span(n); pos < hi && int(hi-pos) <= v.tree.Paths()/16+16; pos++ {
					set.Add(uint32(p.origins.of[v.tree.Dest(pos)]))
					p.work++
				}
			}
		}
		p.work += uint64(4 * len(hops))
	}
	q.notes.prepare()
	var found []origin
	for o := range roaring.Values(set) {
		r := q.notes.origins[origin(o)]
		r.near, found = true, append(found, origin(o))
		q.notes.origins[origin(o)] = r
	}
	if q.behind == nil {
		q.behind = map[route.ASN][]origin{}
	}
	q.behind[as], q.version = found, q.version+1
	return found
}

// hopsOf returns the known hops of an AS, or none if it is large.
func (x *originIndex) hopsOf(p *Planner, as route.ASN) []routeset.HopID {
	for id := len(x.hopAS); id < p.table.Hops(); id++ {
		x.hopAS = append(x.hopAS, p.cfg.ASOf(p.table.Hop(routeset.HopID(id))))
	}
	var hops []routeset.HopID
	for id, owner := range x.hopAS {
		if owner == as {
			hops = append(hops, routeset.HopID(id))
		}
	}
	p.work += uint64(len(x.hopAS) / 16)
	if len(hops) > smallAS {
		return nil
	}
	return hops
}

func (q *inquiry) isEnd(hop route.Addr) bool {
	left, known := q.leads[hop]
	return known && !left
}

// besideEnd reports whether the hop at index i is the first after a hop where moved paths turned off, or the last
// before one where they rejoined. A like change of this route would show there.
func (q *inquiry) besideEnd(r route.Route, i int) bool {
	if len(q.ends) == 0 {
		return false
	}
	if before := route.Trim(r.Hops[:i]); len(before) > 0 && slices.Contains(q.ends, event.End{Hop: before[len(before)-1]}) {
		return true
	}
	next := slices.IndexFunc(r.Hops[i+1:], route.Addr.Answers)
	return next >= 0 && slices.Contains(q.ends, event.End{Hop: r.Hops[i+1+next], Join: true})
}
