package locate

import (
	"cmp"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
)

// shape is a sort of place.
type shape uint8

const (
	// link is the one into a hop.
	link shape = iota
	router
	// border is all the links between two ASes.
	border
	// after and before are the unseen routers and links next to a hop.
	after
	before
)

// deed is what paths did at a place.
type deed uint8

const (
	left deed = iota
	joined
	vanished
	refused
	discarded
)

// place names a spot.
type place struct {
	shape  shape
	deed   deed
	hop    route.Addr
	border atlas.Border
}

// spot is a place with the moves that it would explain. Its numbers are sums of their weights.
type spot struct {
	place
	moves  []int
	weight float64
	// first and last are of those whose zone begins or ends with it.
	first, last float64
	// near has the hops just before it, own its addresses, and next the hops just after.
	near, own, next votes
	// borders are those that a link may be on. It is numbered from either side's space.
	borders map[atlas.Border]float64
}

// survey is the evidence, sorted by place.
type survey struct {
	*Evidence
	routers routers
	depths  map[route.ASN]int
	settled route.Time
	spots   []*spot
	byPlace map[place]*spot
	// weights are the moves', and add up to one. cut is that of the paths that no longer get through.
	weights []float64
	cut     float64
	// oneBreak says that most routes break off at one router.
	oneBreak bool
	// paths is about how many have moved, and longer from -1 to 1 by how many of them now take more hops or fewer.
	paths, longer float64
}

func newSurvey(e *Evidence) *survey {
	s := &survey{Evidence: e, routers: findRouters(e.Moves, e.Hops), depths: depths(e.Moves, e.ASOf), settled: e.settled(), byPlace: map[place]*spot{}}
	all := 0.0
	ends := map[route.Addr]route.Stop{}
	for _, m := range e.Moves {
		w := math.Sqrt(math.Sqrt(m.Paths)) // a rare kind of move tells nearly as much as a common one
		s.weights, s.paths, all = append(s.weights, w), s.paths+m.Paths, all+w
		if last := s.routers.of(m.New.At(len(m.New.Hops)))[0]; m.New.Barred() {
			ends[last] = route.Dark
		} else if m.New.Stop == route.Unreachable || m.vanishes() && ends[last] != route.Unreachable {
			ends[last] = m.New.Stop
		}
	}
	delete(ends, route.Silent)
	for i := range e.Moves {
		m := &e.Moves[i]
		z := m.Zone
		s.weights[i] /= all
		if !m.cut() {
			s.longer += s.weights[i] * float64(cmp.Compare(len(z.New), len(z.Old)))
		} else if s.cut += s.weights[i]; m.vanishes() {
			s.vanish(i, ends)
		} else if m.New.Barred() { // the router has a route, and says that it stops the packets itself
			s.note(i, place{shape: router, deed: vanished, hop: s.routers.of(m.New.Last())[0]}, m.New, len(m.New.Hops))
		} else if m.New.Stop == route.Unreachable {
			s.refuse(i, slices.Index(m.Old.Hops, m.New.At(len(m.New.Hops)))+1)
		} else if m.New.Stop == route.Loop {
			s.refuse(i, z.OldAt)
		}
	}
	s.oneBreak = slices.ContainsFunc(s.spots, func(at *spot) bool { return at.weight > 0.5 })
	for i, m := range e.Moves {
		if m.cut() && m.New.Barred() {
			continue
		}
		s.walk(i, left, m.Old, m.Zone.OldAt, len(m.Zone.Old))
		if !m.cut() {
			s.walk(i, joined, m.New, m.Zone.NewAt, len(m.Zone.New))
		}
	}
	return s
}

// cleared reports whether a TTL of a move's old route merely lies behind its break. A route that is withdrawn there would break at many routers.
// If most break at one, no link further on is at fault while others still cross it. One that traces do not show goes by the link before it.
func (s *survey) cleared(m *Move, ttl int) bool {
	if !s.oneBreak || !m.cut() || ttl <= m.Zone.OldAt+1 {
		return false
	}
	for ttl > m.Zone.OldAt+2 && (!m.Old.At(ttl).Answers() || m.Old.At(ttl) == m.Dest) {
		ttl--
	}
	return s.inUse(m.Old.At(ttl))
}

// vanish notes where a move's packets are lost, given the routers at which routes end. A router rations its replies,
// and its refusals most of all, so some routes seem to end just before it.
func (s *survey) vanish(move int, ends map[route.Addr]route.Stop) {
	old, ttl := s.Moves[move].Old, s.Moves[move].Zone.OldAt
	switch ends[s.routers.of(old.At(ttl + 1))[0]] {
	case route.Unreachable:
		s.refuse(move, ttl+1)
		return
	case route.Dark:
		ttl++
	default:
		if ttl == 0 {
			s.refuse(move, 1)
		}
	}
	if old.At(ttl).Placeholder() { // it is many routers' address, so the place goes by the last hop that has its own
		for ttl > 0 && !named(old.At(ttl)).Answers() {
			ttl--
		}
		if ttl > 0 {
			s.note(move, place{shape: after, deed: vanished, hop: s.routers.of(old.At(ttl))[0]}, old, ttl+1)
		}
	} else if last := s.routers.of(old.At(ttl))[0]; last.Answers() {
		s.note(move, place{shape: router, deed: vanished, hop: last}, old, ttl)
		if !old.At(ttl + 1).Answers() {
			s.note(move, place{shape: after, deed: vanished, hop: last}, old, ttl+1)
		} else if s.inUse(old.At(ttl + 1)) {
			// A router that discards by a null route does not answer those probes itself.
			s.note(move, place{shape: router, deed: discarded, hop: s.routers.of(old.At(ttl + 1))[0]}, old, ttl+1)
		}
	}
}

// refuse notes that the router at a TTL of a move's old route has no way on.
func (s *survey) refuse(move, ttl int) {
	if old := s.Moves[move].Old; old.At(ttl).Answers() {
		s.note(move, place{shape: after, deed: refused, hop: s.routers.of(old.At(ttl))[0]}, old, ttl+1)
	}
}

// note counts a move towards a place, which its route has at a TTL. It returns the spot, and the weight that was added.
func (s *survey) note(move int, p place, way route.Route, ttl int) (*spot, float64) {
	at := s.byPlace[p]
	if at == nil {
		at = &spot{place: p, borders: map[atlas.Border]float64{}}
		s.byPlace[p], s.spots = at, append(s.spots, at)
	}
	if n := len(at.moves); n > 0 && at.moves[n-1] == move {
		return at, 0
	}
	w := s.weights[move]
	at.moves, at.weight = append(at.moves, move), at.weight+w
	at.near.add(named(way.At(ttl-1)), w)
	at.own.add(named(way.At(ttl)), w)
	at.next.add(named(way.At(ttl+1)), w)
	return at, w
}

// named returns a hop, or silence in place of an address that says nothing of where it is.
func named(hop route.Addr) route.Addr {
	if hop.Placeholder() {
		return route.Silent
	}
	return hop
}

// walk notes the places on one side of a move's zone, which has so many hops after the first few of a route.
func (s *survey) walk(move int, d deed, way route.Route, skip, hops int) {
	m := &s.Moves[move]
	crossings := s.crossings(way, m.Dest)
	// A destination answers from its own address, which says nothing of the link into it.
	shows := func(ttl int) bool { return named(way.At(ttl)).Answers() && way.At(ttl) != m.Dest }
	for ttl := skip + 1; ttl <= skip+hops; ttl++ {
		if s.cleared(m, ttl) {
			continue
		}
		first, last := ttl == skip+1, ttl == skip+hops
		note := func(shape shape, hop route.Addr) {
			at, w := s.note(move, place{shape: shape, deed: d, hop: hop}, way, ttl)
			at.first, at.last = at.first+w*one(first), at.last+w*one(last)
			for _, c := range crossings {
				if c.near <= ttl && ttl <= c.far {
					at.borders[c.border] += w
				}
			}
		}
		if shows(ttl) {
			note(link, way.At(ttl))
			if d == left {
				note(router, s.routers.of(way.At(ttl))[0])
			}
			continue
		}
		if shows(ttl - 1) {
			note(after, s.routers.of(way.At(ttl - 1))[0])
		}
		if shows(ttl + 1) {
			note(before, way.At(ttl+1))
		}
	}
	otherWay := m.New
	if d == joined {
		otherWay = m.Old
	}
	kept := s.crossings(otherWay, m.Dest)
	for _, c := range crossings {
		if c.far <= skip || c.near > skip+hops+1 || s.cleared(m, c.far) {
			continue
		}
		if !slices.ContainsFunc(kept, func(k crossing) bool { return k.border == c.border }) {
			s.note(move, place{shape: border, deed: d, border: c.border}, way, c.far)
		}
	}
}

// crossing is where a route's addresses pass from one AS to the next: between two TTLs.
type crossing struct {
	border    atlas.Border
	near, far int
}

func (s *survey) crossings(way route.Route, dest route.Addr) (all []crossing) {
	in, near := route.ASN(0), 0
	for ttl := 1; ttl <= len(way.Hops)+1; ttl++ {
		hop := way.At(ttl)
		if ttl > len(way.Hops) && !way.Stop.Broken() {
			hop = dest
		}
		if as := s.ASOf(hop); as != 0 && hop.Answers() {
			if in != 0 && in != as {
				all = append(all, crossing{atlas.BorderOf(in, as), near, ttl})
			}
			in, near = as, ttl
		}
	}
	return all
}

func one(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}

// rivals returns the spots that explain some of the same moves as one does. Other moves, such as those of a link's other
// direction, do not tell these apart.
func (s *survey) rivals(lead *spot) []*spot {
	return slices.DeleteFunc(slices.Clone(s.spots), func(at *spot) bool { return s.shared(lead, at) < lead.weight/5 })
}

// shared returns the weight of the moves that two spots both explain.
func (s *survey) shared(a, b *spot) (weight float64) {
	for _, move := range b.moves {
		if _, ok := slices.BinarySearch(a.moves, move); ok {
			weight += s.weights[move]
		}
	}
	return weight
}
