package server

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

func TestASalvageMarksTheShardsThatItLacksOrHasOld(t *testing.T) {
	x := &examiner{shards: []examined{{id: replica.Shard(0)}, {id: replica.Shard(1), behind: true}}}
	var marked []string
	for _, entry := range x.Amend(3, 3) {
		var e catalog.Entry
		if err := codec.Unmarshal(entry, &e); err != nil {
			t.Fatal(err)
		}
		marked = append(marked, e.Swap.Key)
	}
	if !slices.Equal(marked, []string{"salvaged/1", "salvaged/2"}) {
		t.Errorf("it marks %v", marked)
	}
}
