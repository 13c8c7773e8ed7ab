package term

import (
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Pop takes the first of a queue.
func Pop[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0], *queue = zero, (*queue)[1:]
	return first
}

// Newest returns the last n of some items.
func Newest[T any](items []T, n int) []T { return items[max(len(items)-n, 0):] }

// Mix adds a number to a hash.
func Mix(h uint32, x uint32) uint32 { return (h ^ x ^ h>>15) * 0x9e3779b1 }

// Answering returns the first TTL from one on at which a route has an address, or zero.
func Answering(r route.Route, from int) int {
	for ttl := from; ttl <= len(r.Hops); ttl++ {
		if r.At(ttl).Answers() {
			return ttl
		}
	}
	return 0
}

// Below reports whether a path crosses any of a hop's nodes.
func Below(tree *routeset.Tree, nodes []routeset.Node, pos routeset.Pos) bool {
	_, found := slices.BinarySearchFunc(nodes, pos, func(n routeset.Node, pos routeset.Pos) int {
		if lo, hi := tree.Span(n); pos < lo {
			return 1
		} else if pos >= hi {
			return -1
		}
		return 0
	})
	return found
}

// Some returns one of some paths at random.
func Some(rng *rand.Rand, paths *roaring.Bitmap) routeset.Dest {
	d, _ := paths.Select(uint32(rng.Uint64N(paths.GetCardinality())))
	return routeset.Dest(d)
}
