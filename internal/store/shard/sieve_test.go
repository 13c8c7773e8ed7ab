package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/routeset"
)

func TestASieveMissesNoSetThatHasAPath(t *testing.T) {
	type set struct {
		paths *roaring.Bitmap
		bit   uint32
	}
	rng := rand.New(rand.NewPCG(1, 1))
	var s sieve
	var sets []set
	for step := range 400 {
		if step%100 >= 60 { // by then they have had to share bits
			i := rng.IntN(len(sets))
			sets = slices.Delete(sets, i, i+1)
		} else {
			paths, taken := roaring.New(), uint32(0)
			for range rng.IntN(100) {
				paths.Add(rng.Uint32N(1 << 20))
			}
			for _, o := range sets {
				taken |= o.bit
			}
			sets = append(sets, set{paths, s.add(paths, taken)})
		}
		for _, o := range sets {
			for d := range routeset.Dests(o.paths) {
				if s.of(d)&o.bit == 0 {
					t.Fatalf("step %d: path %d is missed", step, d)
				}
			}
		}
	}
}
