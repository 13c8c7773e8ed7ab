package detour

import (
	"math"
	"slices"
	"sync"

	"changewatch.dev/changewatch/internal/route"
)

// era tells routes before the event from those since.
type era uint8

const (
	before era = iota
	since
)

// hole is a run of silent hops. Some may be routers that had run out of replies, and that other traces have heard.
type hole struct {
	from routerID
	// next is the hop after it.
	next linkID
	span uint8
	when era
}

// mostSteps bounds the search for the ways across one hole.
const mostSteps = 512

// across visits the known ways from a hole's router up to and with its next hop, each backwards.
func (m *model) across(h hole, visit func(way []linkID)) {
	s := searches.Get().(*holeSearch)
	defer searches.Put(s)
	s.steps = 0
	for id := h.next; id != 0; id = m.links[id].copy {
		s.from(m, h, append(s.way[:0], id), h.span, visit)
	}
}

type holeSearch struct {
	way   [route.MaxHops + 1]linkID
	steps int
}

var searches = sync.Pool{New: func() any { return new(holeSearch) }}

func (s *holeSearch) from(m *model, h hole, way []linkID, rest uint8, visit func(way []linkID)) {
	at := m.links[way[len(way)-1]].from
	if rest == 0 && at == h.from {
		visit(way)
	} else if rest > 0 {
		for _, id := range m.in.of(at) {
			if span := m.links[id].span; span == rest || span < rest && s.steps < mostSteps {
				s.steps++
				s.from(m, h, append(way, id), rest-span, visit)
			}
		}
	}
}

// merit ranks the ways across a hole.
type merit struct {
	silent int
	// seen is the fewest routes of the era that show any of its hops, and ever the fewest of both.
	seen, ever int32
}

func (m *model) meritOf(way []linkID, when era) merit {
	r := merit{seen: math.MaxInt32, ever: math.MaxInt32}
	for _, id := range way {
		l := &m.links[id]
		if r.silent += l.silent(); l.hop.Answers() {
			r.seen, r.ever = min(r.seen, l.seen[when]), min(r.ever, l.seen[before]+l.seen[since])
		}
	}
	return r
}

func (r merit) beats(o merit) bool {
	return r.silent < o.silent || r.silent == o.silent && r.seen > o.seen
}

// rarely is the fewest of its probes, one in so many, that a router which rations its replies is taken to answer.
// What is heard less often in the place of a silent hop comes from traces during which the route changed.
const rarely = 32

// loudest returns the likeliest way across a hole, backwards from its next hop, or nil if none is known.
func (m *model) loudest(h hole) (best []linkID) {
	most, unheard := merit{silent: math.MaxInt}, int32(0)
	for _, id := range m.in.of(m.links[h.next].from) {
		if l := &m.links[id]; l.from == h.from && l.silent() == int(h.span) {
			unheard = l.seen[before] + l.seen[since]
		}
	}
	m.across(h, func(way []linkID) {
		if r := m.meritOf(way, h.when); r.beats(most) && (r.silent == int(h.span) || r.ever*rarely >= unheard) {
			best, most = append(best[:0], way...), r
		}
	})
	return best
}

// between returns the part of a way that leads from one router to another in so many hops, if there is one.
func (m *model) between(way []linkID, from, to routerID, hops uint8) []linkID {
	first := slices.IndexFunc(way, func(id linkID) bool { return m.links[id].from == from })
	for i, span := first, uint8(0); first >= 0 && i < len(way) && span < hops; i++ {
		if span += m.links[way[i]].span; span == hops && m.links[way[i]].to == to {
			return way[first : i+1]
		}
	}
	return nil
}

// mend appends a route with its holes filled. A flow that met a balancer on the path's other route goes the same way.
func (b *builder) mend(to, way, other []linkID, when era) []linkID {
	for i := 0; i < len(way); i++ {
		l := &b.links[way[i]]
		if l.hop.Answers() {
			to = append(to, way[i])
			continue
		}
		i++
		h := hole{l.from, way[i], l.span, when}
		if b.mended[h] == nil {
			b.mended[h] = b.loudest(h) // the hole itself is one way across
			slices.Reverse(b.mended[h])
		}
		best := b.mended[h]
		fill, next := best[:len(best)-1], best[len(best)-1]
		if own := b.between(other, l.from, b.links[next].from, l.span); own != nil {
			// A few traces that heard another link do not show that its own has gone.
			const few = 6
			if ours, theirs := b.meritOf(own, when), b.meritOf(fill, when); ours.silent <= theirs.silent && (ours.seen > 0 || theirs.seen <= few) {
				fill = own
			}
		}
		to = append(append(to, fill...), next)
	}
	return to
}

// complete returns a route of a path with its holes filled. The path has an old route only if r is its new one.
func (m *model) complete(p Path, r route.Route, when era) Prediction {
	whole := Prediction{Route: r.Clone()}
	var buf [route.MaxHops + 1]linkID
	named, last := m.appendLinks(buf[:0], p.VP, r.Hops), 0
	for ttl := 1; ttl < len(named); ttl++ {
		if !r.Hops[ttl-1].Answers() {
			continue
		}
		if ttl-last > 1 && named[last] != none && named[ttl] != none {
			m.fillHole(&whole, hole{m.links[named[last]].to, named[ttl], uint8(ttl - last - 1), when}, last, p.Old)
		}
		last = ttl
	}
	slices.SortFunc(whole.Choices, func(a, b Choice) int { return a.TTL - b.TTL })
	return whole
}

// fillHole writes into a route, after a TTL, the path's own way across a hole if that is still in use.
// Otherwise it writes the likeliest, and the others as choices.
func (m *model) fillHole(p *Prediction, h hole, after int, own route.Route) {
	best := m.loudest(h)
	if best == nil {
		return
	}
	write := func(way []linkID, set func(ttl int, hop route.Addr)) {
		ttl := after + 1 + int(h.span)
		for _, id := range way {
			for range m.links[id].span {
				set(ttl, m.links[id].hop)
				ttl--
			}
		}
	}
	replace := func(ttl int, hop route.Addr) { p.Hops[ttl-1] = hop }
	alien := func(id linkID) bool {
		l := &m.links[id]
		return l.hop.Answers() && !own.Crosses(l.hop) || l.left > l.taken
	}
	most, settled := m.meritOf(best, h.when), false
	m.across(h, func(way []linkID) {
		if r := m.meritOf(way, h.when); r.silent == most.silent && (r.seen > 0 || most.seen == 0) && !slices.ContainsFunc(way[1:], alien) {
			best, settled = append(best[:0], way...), true
		}
	})
	if write(best, replace); settled {
		return
	}
	m.across(h, func(way []linkID) {
		if r := m.meritOf(way, h.when); r.silent == most.silent && r.seen > most.seen/8 {
			write(way, p.offer)
		}
	})
}

// extendDark takes each trace that went dark on its old route as far along that as others got.
// The router at a black hole is asked more than any, and runs out of replies.
func (b *builder) extendDark() {
	ends := make([]int32, len(b.routers))
	for _, l := range b.lessons {
		if l.stop == route.Dark {
			ends[b.links[l.next[len(l.next)-1]].to]++
		}
	}
	for i := range b.lessons {
		l := &b.lessons[i]
		if l.stop != route.Dark {
			continue
		}
		last := b.links[l.next[len(l.next)-1]].to
		from := slices.IndexFunc(l.old, func(id linkID) bool { return b.links[id].to == last })
		for to := len(l.old) - 1; from >= 0 && to > from; to-- {
			if b.links[l.old[to]].hop.Answers() && rarely*ends[b.links[l.old[to]].to] >= ends[last] {
				l.next = slices.Concat(l.next, l.old[from+1:to+1])
				break
			}
		}
	}
}
