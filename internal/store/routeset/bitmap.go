package routeset

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// Bitmap returns the set of dests, which may come in any order.
func Bitmap(dests []Dest) *roaring.Bitmap {
	if len(dests) == 0 {
		return roaring.New()
	}
	// Setting bits is far quicker than sorting, unless most words would stay empty.
	if words := int(slices.Max(dests))/64 + 1; words < 16*len(dests) && len(dests) > 64 {
		dense := make([]uint64, words)
		for _, d := range dests {
			dense[d/64] |= 1 << (d % 64)
		}
		return roaring.FromDense(dense, true)
	}
	values := make([]uint32, len(dests))
	for i, d := range dests {
		values[i] = uint32(d)
	}
	slices.Sort(values)
	return roaring.BitmapOf(values...)
}

// Dests visits a bitmap of destinations in order.
func Dests(b *roaring.Bitmap) iter.Seq[Dest] {
	return func(yield func(Dest) bool) {
		b.Iterate(func(d uint32) bool { return yield(Dest(d)) })
	}
}
