package atlas

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// sorter makes the sorting of one vantage point after another, from the ASes on its routes.
type sorter struct {
	*Atlas
	// A destination's rank is its place in the order of their origins. ranks is by Dest, and ranked by rank.
	ranks  []rank
	ranked []ranked
	// origins are in order.
	origins []originRanks
	// owners is by HopID.
	owners []owner
	// steps is a tree of AS paths, whose root is the first, and stepOf has each node's.
	steps  []step
	stepOf []int32
	// routed has a bit for each rank that the tree in hand has, and ends their last steps short of their origins, whose routers may or may not show.
	routed []uint64
	ends   []way
}

type rank struct {
	place  uint32
	origin route.ASN
}

type ranked struct {
	name alike.Name
	// origin is an index in origins.
	origin uint32
}

// originRanks is an origin, and the first rank after its destinations'.
type originRanks struct {
	Origin
	end uint32
}

// owner is a hop's AS, and how many neighbours that has.
type owner struct {
	as     route.ASN
	degree int32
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

func (a *Atlas) newSorter(pause func()) *sorter {
	n := len(a.class)
	s := &sorter{Atlas: a, ranks: make([]rank, n), ranked: make([]ranked, 0, n), owners: make([]owner, len(a.hops)), routed: make([]uint64, n/64+1), ends: make([]way, n)}
	for i, o := range slices.Sorted(maps.Keys(a.dests)) {
		for _, d := range a.dests[o] {
			s.ranks[d] = rank{uint32(len(s.ranked)), o.AS()}
			if s.ranked = append(s.ranked, ranked{alike.NameOf(a.table.Addr(d)), uint32(i)}); len(s.ranked)%nodesAtOnce == 0 {
				pause()
			}
		}
		s.origins = append(s.origins, originRanks{o, uint32(len(s.ranked))})
	}
	degrees := map[route.ASN]int32{}
	for b := range a.borders {
		degrees[b[0]]++
		degrees[b[1]]++
	}
	for id := range a.hops {
		if s.owners[id] = (owner{a.hops[id].as, degrees[a.hops[id].as]}); id%(8*nodesAtOnce) == 0 {
			pause()
		}
	}
	return s
}

// readNodes makes the steps.
func (s *sorter) readNodes(t *routeset.Tree, pause func()) {
	s.steps, s.stepOf = append(s.steps[:0], step{}), slices.Grow(s.stepOf[:0], t.Nodes())[:t.Nodes()]
	clear(s.stepOf[:min(t.Nodes(), 1)])
	var owners [inStep]owner
	for first := 1; first < t.Nodes(); first += inStep {
		block := owners[:min(inStep, t.Nodes()-first)]
		for k := range block {
			block[k] = s.owners[t.HopID(routeset.Node(first+k))]
		}
		for k, o := range block {
			at := s.stepOf[t.Parent(routeset.Node(first+k))]
			if from := s.steps[at]; o.as != 0 && o.as != from.as {
				next := step{o.as, at, (from.hash ^ uint32(o.as)) * 0x9e3779b1, from.summit, from.descent + 1}
				if o.degree > from.summit {
					next.summit, next.descent = o.degree, 1
				}
				at, s.steps = int32(len(s.steps)), append(s.steps, next)
			}
			s.stepOf[first+k] = at
		}
		if first%nodesAtOnce == 1 {
			pause()
		}
	}
}

// readPaths fills in routed, which must be empty, and ends.
func (s *sorter) readPaths(t *routeset.Tree, pause func()) {
	var ranks [inStep]rank
	for first := 0; first < t.Paths(); first += inStep {
		block := ranks[:min(inStep, t.Paths()-first)]
		for k := range block {
			block[k] = s.ranks[t.Dest(routeset.Pos(first+k))]
		}
		for k, r := range block {
			at := s.stepOf[t.Leaf(routeset.Pos(first+k))]
			if s.steps[at].as == r.origin {
				at = s.steps[at].parent
			}
			s.ends[r.place] = way{at, s.steps[at].hash}
			s.routed[r.place/64] |= 1 << (r.place % 64)
		}
		if first%nodesAtOnce == 0 {
			pause()
		}
	}
}

// way is an AS path to an origin.
type way struct {
	end  int32
	hash uint32
}

// usedWay is one, and how many of the origin's destinations take it.
type usedWay struct {
	way
	dests int
}

// sort gives each origin a part for each AS path. A destination with no route stays in the main one.
func (s *sorter) sort(t *routeset.Tree, pause func()) *alike.Sorting {
	s.readNodes(t, pause)
	s.readPaths(t, pause)
	sorting := &alike.Sorting{Dests: len(s.class) - len(s.dests), Splits: make([]alike.Split, 0, min(len(s.dests), t.Paths()))}
	var ways []usedWay
	find := func(rank uint32) int {
		return slices.IndexFunc(ways, func(w usedWay) bool { return w.hash == s.ends[rank].hash })
	}
	for o, dests := range s.routedOrigins() {
		if ways = ways[:0]; len(sorting.Splits)%(nodesAtOnce/4) == 0 {
			pause()
		}
		for _, d := range dests {
			if i := find(d); i >= 0 {
				ways[i].dests++
			} else if len(ways) < alike.MostParts {
				ways = append(ways, usedWay{s.ends[d], 1})
			}
		}
		slices.SortStableFunc(ways, func(x, y usedWay) int { return y.dests - x.dests })
		split := alike.Split{Origin: uint64(o), Above: s.descents(ways)}
		for i := 0; i < len(dests) && len(ways) > 1; i++ {
			if part := find(dests[i]); part > 0 {
				split.Apart = append(split.Apart, s.ranked[dests[i]].name.In(uint8(part)))
			}
		}
		sorting.Splits = append(sorting.Splits, split)
	}
	return sorting
}

// routedOrigins yields the tree's origins in order, each with the ranks that it has a route to. Those hold until the next. It empties routed.
func (s *sorter) routedOrigins() iter.Seq2[Origin, []uint32] {
	return func(yield func(Origin, []uint32) bool) {
		var o originRanks
		var ranks []uint32
		for i, word := range s.routed {
			for ; word != 0; word &= word - 1 {
				rank := uint32(64*i + bits.TrailingZeros64(word))
				if rank >= o.end {
					if len(ranks) > 0 && !yield(o.Origin, ranks) {
						return
					}
					o, ranks = s.origins[s.ranked[rank].origin], ranks[:0]
				}
				ranks, s.routed[i] = append(ranks, rank), 0
			}
		}
		if len(ranks) > 0 {
			yield(o.Origin, ranks)
		}
	}
}

func (s *sorter) descents(ways []usedWay) []alike.Upstream {
	above := make([]alike.Upstream, 0, 3*len(ways))
	for part, w := range ways {
		for at, length := w.end, 1; length <= int(s.steps[w.end].descent); at, length = s.steps[at].parent, length+1 {
			above = append(above, alike.UpstreamOf(uint8(part), s.steps[at].as, length))
		}
	}
	return alike.Tidy(above)
}
