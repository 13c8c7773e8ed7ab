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

func TestFlagsHoldWhatBitmapsWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	var flags routeset.Flags
	var wants [8]roaring.Bitmap
	for step := range 60 {
		number, some := rng.IntN(8), roaring.New()
		got, want := flags.Flag(number), &wants[number]
		for range rng.IntN(1 << rng.IntN(10)) {
			some.Add(1<<15 + rng.Uint32N(uint32(step+1)<<11) - 1<<15*uint32(step/50)) // pages come in order at first
		}
		got.AddAll(some)
		want.Or(some)
		for _, d := range want.ToArray()[:want.GetCardinality()/2] {
			got.Set(routeset.Dest(d), false)
			want.Remove(d)
		}
		if step%7 == 0 {
			got.Clear()
			want.Clear()
		}
		for number := range wants {
			found := roaring.New()
			for d := range routeset.Dest(1 << 18) {
				if flags.Flag(number).Has(d) {
					found.Add(uint32(d))
				}
			}
			if !found.Equals(&wants[number]) {
				t.Fatalf("step %d: set %d has %v, want %v", step, number, found, &wants[number])
			}
		}
	}
}
