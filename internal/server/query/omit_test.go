package query_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/shard"
)

// oneDown has a shard with no quorum.
type oneDown struct {
	query.Still
	down int
}

func (s oneDown) ConfirmShard(ctx context.Context, index int) query.Wait {
	if index == s.down {
		return query.Settled(0, errors.New("no quorum"))
	}
	return s.Still.ConfirmShard(ctx, index)
}

func TestASilentShardCanBeOmitted(t *testing.T) {
	w := newWorld(t)
	e, down := w.westFails(), shard.Of(vpName(0), shards)
	whole, left, moved := query.New(oneDown{w.still(), down}), 0, uint32(0)
	for vp := range vps {
		if whole.ShardOf(vpName(vp)) != down {
			its := must(whole.GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID), Filter: &api.PathFilter{VantagePoint: string(vpName(vp))}}))
			left, moved = left+dests, moved+its.GetEvent().GetTally().GetReported()
		}
	}
	silent := whole.Silent(t.Context())
	want(t, "silent", fmt.Sprint(silent), fmt.Sprint([]int{down}))
	part, req := whole.Omitting(silent), &api.GetEventRequest{Id: uint64(e.ID), Top: 5}
	want(t, "counted", must(part.GetEvent(t.Context(), req)).GetEvent().GetTally().GetReported(), moved)
	want(t, "listed", len(listAll(part, &api.ListPathsRequest{})), left)
	want(t, "listed at the silent shard", len(listAll(part, &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: string(vpName(0))}})), 0)
	if _, err := whole.GetEvent(t.Context(), req); err == nil {
		t.Error("a client is given a part for the whole")
	}
}
