package site

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/plan/atlas"
)

func TestTheShortlistYieldsEachPartsBestInTheOrderOfAll(t *testing.T) {
	type choice struct {
		part *Part
		candidate
	}
	byWorth := func(a, b choice) int { return cmp.Compare(b.worth, a.worth) }
	rng := rand.New(rand.NewPCG(1, 2))
	var list shortlist
	for range 200 {
		list.reset(3)
		var want, got []choice
		for range rng.IntN(6) {
			part, from, wanted := &Part{}, len(list.all), 1+rng.IntN(30)
			for i := range int32(rng.IntN(40)) {
				list.offer(candidate{i, rng.Float32()}, atlas.Origin(i/3), i/3%2 == 0)
			}
			list.endPart(part, wanted)
			var own []choice
			for _, c := range list.all[from:] {
				own = append(own, choice{part, c})
			}
			slices.SortFunc(own, byWorth)
			want = append(want, own[:min(len(own), wanted)]...)
		}
		slices.SortFunc(want, byWorth)
		for part, c := range list.inOrder() {
			got = append(got, choice{part, c})
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestAnUnsampledOriginsBestGroupIsWorthAllOfThem(t *testing.T) {
	var whole, apart shortlist
	for i, worth := range []float32{1, 4, 3} {
		apart.offer(candidate{int32(i), worth}, 7, true)
	}
	apart.endPart(&Part{}, 3)
	if whole.offer(candidate{1, 8}, 7, false); !slices.Equal(apart.all, whole.all) {
		t.Errorf("got %v, want %v", apart.all, whole.all)
	}
}
