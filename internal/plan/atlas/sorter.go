package atlas

import (
	"iter"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// sorter makes the sorting of one vantage point after another, from the ASes on its routes.
type sorter struct {
	*Atlas
	// byOrigin lists the destinations in the order of their origins, and rank has each one's place there.
	byOrigin []routeset.Dest
	rank     []uint32
	// routed has the ranks of those that the tree in hand has. Thousands of trees may each have a few of their own.
	routed roaring.Bitmap
	// degrees counts the neighbours of each AS.
	degrees map[route.ASN]int32
	// steps is a tree of AS paths, whose root is the first. ends has each destination's last short of its origin,
	// whose routers may or may not show.
	steps []step
	ends  []int32
	// stepOf is by node.
	stepOf []int32
}

// step is an AS path.
type step struct {
	as     route.ASN
	parent int32
	hash   uint32
	// summit is the degree of its best connected AS, and descent counts its ASes from that one on. Routes climb to
	// providers and then descend to customers, and the summit is nearly always where they turn.
	summit, descent int32
}

func (a *Atlas) newSorter() *sorter {
	s := &sorter{Atlas: a, rank: make([]uint32, len(a.class)), degrees: map[route.ASN]int32{}, ends: make([]int32, len(a.class))}
	for _, o := range slices.Sorted(maps.Keys(a.dests)) {
		s.byOrigin = append(s.byOrigin, a.dests[o]...)
	}
	for i, d := range s.byOrigin {
		s.rank[d] = uint32(i)
	}
	for b := range a.borders {
		s.degrees[b[0]]++
		s.degrees[b[1]]++
	}
	return s
}

func (s *sorter) read(t *routeset.Tree, pause func()) {
	s.steps, s.stepOf = append(s.steps[:0], step{}), append(s.stepOf[:0], 0)
	for n := routeset.Node(1); int(n) < t.Nodes(); n++ {
		at := s.stepOf[t.Parent(n)]
		if as, from := s.hop(t.HopID(n)).as, s.steps[at]; as != 0 && as != from.as {
			next := step{as, at, (from.hash ^ uint32(as)) * 0x9e3779b1, from.summit, from.descent + 1}
			if degree := s.degrees[as]; degree > from.summit {
				next.summit, next.descent = degree, 1
			}
			at, s.steps = int32(len(s.steps)), append(s.steps, next)
		}
		if s.stepOf = append(s.stepOf, at); n%nodesAtOnce == 0 {
			pause()
		}
	}
	s.routed.Clear()
	for pos := range routeset.Pos(t.Paths()) {
		at, d := s.stepOf[t.Leaf(pos)], t.Dest(pos)
		if s.steps[at].as == s.class[d].Origin.AS() {
			at = s.steps[at].parent
		}
		s.routed.Add(s.rank[d])
		if s.ends[d] = at; pos%nodesAtOnce == 0 {
			pause()
		}
	}
}

// way is an AS path to an origin, and how many of its destinations take it.
type way struct {
	end   int32
	hash  uint32
	dests int
}

// sort gives each origin a part for each AS path. A destination with no route stays in the main one.
func (s *sorter) sort(t *routeset.Tree, pause func()) *alike.Sorting {
	s.read(t, pause)
	sorting := &alike.Sorting{Dests: len(s.class) - len(s.dests), Splits: make([]alike.Split, 0, min(len(s.dests), t.Paths()))}
	var ways []way
	find := func(d routeset.Dest) int {
		return slices.IndexFunc(ways, func(w way) bool { return w.hash == s.steps[s.ends[d]].hash })
	}
	for o, dests := range s.routedOrigins() {
		if ways = ways[:0]; len(sorting.Splits)%(nodesAtOnce/4) == 0 {
			pause()
		}
		for _, d := range dests {
			if i, end := find(d), s.ends[d]; i >= 0 {
				ways[i].dests++
			} else if len(ways) < alike.MostParts {
				ways = append(ways, way{end, s.steps[end].hash, 1})
			}
		}
		slices.SortStableFunc(ways, func(x, y way) int { return y.dests - x.dests })
		split := alike.Split{Origin: uint64(o), Above: s.descents(ways)}
		for i := 0; i < len(dests) && len(ways) > 1; i++ {
			if part := find(dests[i]); part > 0 {
				split.Apart = append(split.Apart, alike.NameOf(s.table.Addr(dests[i])).In(uint8(part)))
			}
		}
		sorting.Splits = append(sorting.Splits, split)
	}
	return sorting
}

// routedOrigins yields the tree's origins in order, each with the destinations that it has a route to. Those hold until the next.
func (s *sorter) routedOrigins() iter.Seq2[Origin, []routeset.Dest] {
	return func(yield func(Origin, []routeset.Dest) bool) {
		var dests []routeset.Dest
		for ranks := s.routed.Iterator(); ranks.HasNext(); {
			d := s.byOrigin[ranks.Next()]
			dests = append(dests, d)
			if o := s.class[d].Origin; !ranks.HasNext() || s.class[s.byOrigin[ranks.PeekNext()]].Origin != o {
				if !yield(o, dests) {
					return
				}
				dests = dests[:0]
			}
		}
	}
}

func (s *sorter) descents(ways []way) []alike.Upstream {
	above := make([]alike.Upstream, 0, 3*len(ways))
	for part, w := range ways {
		for at, length := w.end, 1; length <= int(s.steps[w.end].descent); at, length = s.steps[at].parent, length+1 {
			above = append(above, alike.UpstreamOf(uint8(part), s.steps[at].as, length))
		}
	}
	return alike.Tidy(above)
}
