package search

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"changewatch.dev/changewatch/internal/store/routeset"
)

// A path's position in its vantage point's tree says which hops it crosses. So a zone's paths are sorted without reading a route.

// span is the paths with lo <= position < hi. They cross some of a zone's hops, which have a bit each, and the last at a TTL.
type span struct {
	lo, hi routeset.Pos
	hops   uint64
	ttl    int
	// end is how many of its stratum's paths lie before its end.
	end int
}

func (s span) crossed() int { return bits.OnesCount64(s.hops) }

// sorter has the room to sort one zone's paths.
type sorter struct{ nodes, spans []span }

// spansOf returns the paths that cross any of some hops, in order, and each once. The result is good until the next.
func (s *sorter) spansOf(tree *routeset.Tree, hops []routeset.HopID) []span {
	nodes, spans, open := s.nodes[:0], s.spans[:0], make([]span, 0, 8)
	for i, hop := range hops {
		for _, n := range tree.FindID(hop) {
			lo, hi := tree.Span(n)
			nodes = append(nodes, span{lo: lo, hi: hi, hops: 1 << i, ttl: tree.Depth(n)})
		}
	}
	slices.SortFunc(nodes, func(a, b span) int { return cmp.Or(cmp.Compare(a.lo, b.lo), a.ttl-b.ttl) })
	// Each open node lies below the one before, and has that one's hops too.
	at := routeset.Pos(0)
	advance := func(to routeset.Pos) {
		for ; len(open) > 0; open = open[:len(open)-1] {
			last := open[len(open)-1]
			if end := min(last.hi, to); at < end {
				spans, at = append(spans, span{lo: at, hi: end, hops: last.hops, ttl: last.ttl}), end
			}
			if last.hi > to {
				break
			}
		}
		at = to
	}
	for _, n := range nodes {
		if advance(n.lo); len(open) > 0 {
			n.hops |= open[len(open)-1].hops
		}
		open = append(open, n)
	}
	advance(routeset.Pos(tree.Paths()))
	s.nodes, s.spans = nodes, spans
	return spans
}

// spanAt returns the one that has a path, or an empty one.
func spanAt(spans []span, pos routeset.Pos) span {
	if i := sort.Search(len(spans), func(i int) bool { return spans[i].lo > pos }); i > 0 && pos < spans[i-1].hi {
		return spans[i-1]
	}
	return span{}
}

// stratum is the paths that cross just the same hops. Each is drawn from alike, or a busy hop would hide a small one.
type stratum []span

// strataOf reorders some spans.
func strataOf(spans []span) iter.Seq[stratum] {
	return func(yield func(stratum) bool) {
		slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.hops, b.hops), cmp.Compare(a.lo, b.lo)) })
		for len(spans) > 0 {
			n, paths := 0, 0
			for ; n < len(spans) && spans[n].hops == spans[0].hops; n++ {
				paths += int(spans[n].hi - spans[n].lo)
				spans[n].end = paths
			}
			if !yield(spans[:n]) {
				return
			}
			spans = spans[n:]
		}
	}
}

func (t stratum) paths() int { return t[len(t)-1].end }

// nth returns the position of one of its paths, and the TTL of its last hop in the zone.
func (t stratum) nth(n int) (routeset.Pos, int) {
	s := &t[sort.Search(len(t), func(i int) bool { return t[i].end > n })]
	return s.hi - routeset.Pos(s.end-n), s.ttl
}
