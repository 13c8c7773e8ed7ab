package search

import (
	"cmp"
	"math/bits"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A path's position in its vantage point's tree says which hops it crosses. So a zone's paths are sorted without reading a route.

// span is the paths with lo <= position < hi. They cross some of a zone's hops, which have a bit each, and the last at a TTL.
type span struct {
	lo, hi routeset.Pos
	hops   uint64
	ttl    int
}

func (s span) crossed() int { return bits.OnesCount64(s.hops) }

// spansOf returns the paths that cross any of some hops, in order, and each once.
func spansOf(tree *routeset.Tree, hops []route.Addr) (spans []span) {
	var nodes, open []span
	for i, hop := range hops {
		for _, n := range tree.Find(hop) {
			lo, hi := tree.Span(n)
			nodes = append(nodes, span{lo, hi, 1 << i, tree.Depth(n)})
		}
	}
	slices.SortFunc(nodes, func(a, b span) int { return cmp.Or(cmp.Compare(a.lo, b.lo), a.ttl-b.ttl) })
	// Each open node lies below the one before, and has that one's hops too.
	at := routeset.Pos(0)
	advance := func(to routeset.Pos) {
		for ; len(open) > 0; open = open[:len(open)-1] {
			last := open[len(open)-1]
			if end := min(last.hi, to); at < end {
				spans, at = append(spans, span{at, end, last.hops, last.ttl}), end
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
	return spans
}

// spanAt returns the one that has a path, or an empty one.
func spanAt(spans []span, pos routeset.Pos) span {
	if i, _ := slices.BinarySearchFunc(spans, pos+1, func(s span, pos routeset.Pos) int { return cmp.Compare(s.lo, pos) }); i > 0 && pos < spans[i-1].hi {
		return spans[i-1]
	}
	return span{}
}

// stratum is the paths that cross just the same hops. Each is drawn from alike, or a busy hop would hide a small one.
type stratum struct {
	spans []span
	// ends holds how many paths lie before the end of each.
	ends []int
}

func strataOf(spans []span) (strata []stratum) {
	for _, s := range spans {
		i := slices.IndexFunc(strata, func(t stratum) bool { return t.spans[0].hops == s.hops })
		if i < 0 {
			i, strata = len(strata), append(strata, stratum{})
		}
		t := &strata[i]
		t.spans, t.ends = append(t.spans, s), append(t.ends, t.paths()+int(s.hi-s.lo))
	}
	return strata
}

func (t stratum) paths() int {
	if len(t.ends) == 0 {
		return 0
	}
	return t.ends[len(t.ends)-1]
}

// nth returns the position of one of its paths, and the TTL of its last hop in the zone.
func (t stratum) nth(n int) (routeset.Pos, int) {
	i, _ := slices.BinarySearch(t.ends, n+1)
	return t.spans[i].hi - routeset.Pos(t.ends[i]-n), t.spans[i].ttl
}
