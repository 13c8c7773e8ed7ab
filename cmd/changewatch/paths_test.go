package main

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

// lagging has a shard that is behind with event 1.
type lagging struct {
	api.UnimplementedChangewatchHandler
}

func (lagging) GetEvent(_ context.Context, req *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{AsOf: timestamppb.Now(), Event: &api.Event{Tally: &api.Tally{ShardsBehind: uint32(req.GetId() % 2)}}}, nil
}

func TestAListOfAnEventsPathsSaysWhenAShardIsBehind(t *testing.T) {
	r := &remote{api: clientOf(t, lagging{})}
	for id, partial := range []bool{false, true, false} {
		var out strings.Builder
		if err := r.warnIfBehind(t.Context(), &out, &api.ListPathsRequest{EventId: uint64(id)}); err != nil || strings.Contains(out.String(), "partial") != partial {
			t.Errorf("of event %d it says %q, %v", id, &out, err)
		}
	}
}
