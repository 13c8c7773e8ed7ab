package routeset_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/routeset"
)

func TestAMapHoldsWhatOneOfGosWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var got routeset.Map[int]
	want := map[routeset.Dest]int{}
	for round := range 40 {
		span := 1 << rng.IntN(13)
		for i := range 8 * span {
			d := routeset.Dest(rng.IntN(span))
			if rng.IntN(20) < 19*(round%2) { // it fills and empties by turns
				got.Delete(d)
				delete(want, d)
			} else {
				got.Set(d, i)
				want[d] = i
			}
			d = routeset.Dest(rng.IntN(2 * span))
			v, ok := got.Get(d)
			if w, has := want[d]; v != w || ok != has || got.Len() != len(want) {
				t.Fatalf("round %d: %d has %d, %v among %d; want %d, %v among %d", round, d, v, ok, got.Len(), w, has, len(want))
			}
		}
		if copied := got.Clone(); !maps.Equal(maps.Collect(copied.All()), want) {
			t.Fatalf("round %d: a copy has other values", round)
		}
	}
}

func TestMarksHoldWhatABitmapWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	var got routeset.Marks
	want := roaring.New()
	for range 30 {
		some := make([]routeset.Dest, rng.IntN(1<<rng.IntN(13)))
		for i := range some {
			some[i] = routeset.Dest(rng.IntN(1 << 17))
			want.Add(uint32(some[i]))
		}
		got.AddAll(routeset.Bitmap(some))
		// If its count were too low, it would take itself for empty.
		for _, d := range want.ToArray()[:want.GetCardinality()*9/10] {
			got.Set(routeset.Dest(d), false)
			want.Remove(d)
		}
		for d := range uint32(1 << 17) {
			if got.Has(routeset.Dest(d)) != want.Contains(d) {
				t.Fatalf("%d is marked: %v", d, !want.Contains(d))
			}
		}
	}
}
