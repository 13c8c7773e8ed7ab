package roster

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestAddedShardsAreSpreadAndMoveFewOthers(t *testing.T) {
	for _, size := range [][3]int{{1, 0, 1}, {3, 0, 16}, {5, 0, 16}, {5, 3, 16}, {6, 3, 16}, {12, 3, 64}} {
		addresses, had := map[string]string{}, size[2]
		for i := range size[0] {
			addresses[fmt.Sprint("s", i)] = ""
		}
		r, _ := New(addresses, had, size[1])
		next, err := r.WithShards(2*had, nil)
		if err != nil || r.Shards() != had || next.Shards() != 2*had || next.FirstShards() != had {
			t.Fatalf("%v: %+v, %v", size, next, err)
		}
		led, moved := tally{}, 0
		for i, ids := range next.Places[1:] {
			if led[ids[0]]++; i < had && (ids[0] != r.Places[i+1][0] || len(without(ids, r.Places[i+1])) > 0) {
				moved++
			}
		}
		if counts := slices.Collect(maps.Values(led)); moved > had/8 || slices.Max(counts) > slices.Min(counts)+1 {
			t.Errorf("%v: %d shards moved, and the servers lead %v", size, moved, counts)
		}
	}
}
