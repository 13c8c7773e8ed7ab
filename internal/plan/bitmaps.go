package plan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/routeset"
)

// bitmapOf collects numbers below a limit. A large bitmap is far quicker to build from words than one by one.
func bitmapOf(members []uint32, limit int) *roaring.Bitmap {
	if len(members) < 512 {
		return roaring.BitmapOf(members...)
	}
	words := make([]uint64, limit/64+1)
	for _, x := range members {
		words[x/64] |= 1 << (x % 64)
	}
	return roaring.FromDense(words, true)
}

// values lists a bitmap in buf.
func values(buf []uint32, b *roaring.Bitmap) []uint32 {
	n := int(b.GetCardinality())
	buf = slices.Grow(buf[:0], n)[:n]
	b.ManyIterator().NextMany(buf)
	return buf
}

// positionsOf returns the places in a tree of those of the destinations that it has.
func positionsOf[D ~uint32](t *routeset.Tree, dests []D) *roaring.Bitmap {
	positions := make([]uint32, 0, len(dests))
	for _, d := range dests {
		if pos, ok := t.Pos(routeset.Dest(d)); ok {
			positions = append(positions, uint32(pos))
		}
	}
	return bitmapOf(positions, t.Paths())
}

func addSubtrees(paths *roaring.Bitmap, t *routeset.Tree, nodes ...routeset.Node) {
	for _, n := range nodes {
		lo, hi := t.Span(n)
		paths.AddRange(uint64(lo), uint64(hi))
	}
}

// some returns up to n members of a bitmap, evenly spread over it, in random order.
func (p *Planner) some(b *roaring.Bitmap, n int) []uint32 {
	size := int(b.GetCardinality())
	if n <= 0 || size == 0 {
		return nil
	}
	var out []uint32
	if size < 256*n {
		out = b.ToArray()
	}
	if n < size {
		all := out
		out = make([]uint32, n)
		for i := range out {
			from, to := i*size/n, (i+1)*size/n
			if nth := from + p.rng.IntN(to-from); all != nil {
				out[i] = all[nth]
			} else {
				out[i], _ = b.Select(uint32(nth))
			}
		}
	}
	p.rng.Shuffle(len(out), func(i, j int) { out[i], out[j] = out[j], out[i] })
	return out
}
