package routeset

import (
	"iter"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
)

// Bitmap returns the set of dests, which may come in any order.
func Bitmap(dests []Dest) *roaring.Bitmap {
	if len(dests) == 0 {
		return roaring.New()
	}
	all := startBitmap(len(dests), int(slices.Max(dests))+1)
	for _, d := range dests {
		all.add(d)
	}
	return all.finish()
}

// bitmapDraft collects destinations in any order, in dense or else in list.
type bitmapDraft struct {
	dense []uint64
	list  []uint32
}

var bitmapDrafts = sync.Pool{New: func() any { return new(bitmapDraft) }}

// startBitmap is for about so many destinations, all below limit.
func startBitmap(size, limit int) *bitmapDraft {
	b := bitmapDrafts.Get().(*bitmapDraft)
	// Setting bits is far quicker than sorting, unless most words would stay empty.
	if words := limit/64 + 1; words < 16*size && size > 64 {
		b.dense = append(b.dense, make([]uint64, words)...)
	}
	return b
}

func (b *bitmapDraft) add(d Dest) {
	if len(b.dense) > 0 {
		b.dense[d/64] |= 1 << (d % 64)
	} else {
		b.list = append(b.list, uint32(d))
	}
}

// finish ends the draft's use.
func (b *bitmapDraft) finish() *roaring.Bitmap {
	all := roaring.New()
	all.FromDense(b.dense, true)
	slices.Sort(b.list)
	all.AddMany(b.list)
	b.dense, b.list = b.dense[:0], b.list[:0]
	bitmapDrafts.Put(b)
	return all
}

// Dests visits a bitmap of destinations in order.
func Dests(b *roaring.Bitmap) iter.Seq[Dest] {
	return func(yield func(Dest) bool) {
		b.Iterate(func(d uint32) bool { return yield(Dest(d)) })
	}
}
