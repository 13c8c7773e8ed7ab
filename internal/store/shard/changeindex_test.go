package shard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func TestHopPathsAgreeWithAMap(t *testing.T) {
	var got hopPaths
	want, rng := map[route.Addr]map[routeset.Dest]bool{}, rand.New(rand.NewPCG(1, 2))
	for i := range 20 * mostRecent {
		hop, d := route.Addr{15: byte(1 + rng.IntN(100))}, routeset.Dest(rng.IntN(60))
		if got.add(hop, d); want[hop] == nil {
			want[hop] = map[routeset.Dest]bool{}
		}
		want[hop][d] = true
		hop[15] = byte(i % 101)
		if found, all := slices.Collect(findPaths(hop, &got, &got)), slices.Sorted(maps.Keys(want[hop])); !slices.Equal(found, all) {
			t.Fatalf("after %d pairs, %v has %v, not %v", i+1, hop, found, all)
		}
	}
}
