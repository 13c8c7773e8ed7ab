package server

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestRetentionReachesAShardWithoutAProber(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(Config{Dir: t.TempDir(), Listener: listener, Shards: 1, RetainDays: 90, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), 90*time.Second)
	done := make(chan error, 1)
	go func() { done <- s.Run(ctx) }()
	defer func() {
		stop()
		if err := <-done; err != nil {
			t.Error(err)
		}
	}()

	route := &api.Route{Hops: []string{"192.0.2.1"}, MeasuredAt: timestamppb.New(time.Now().Add(-time.Hour))}
	req := &api.ImportRequest{Records: []*api.Record{{VantagePoint: "vp", Destination: "203.0.113.1", Route: route}}}
	for _, err := s.Import(ctx, req); err != nil; _, err = s.Import(ctx, req) {
		if time.Sleep(leaderPoll); ctx.Err() != nil { // the server is still starting
			t.Fatal(err)
		}
	}
	var days int
	if err := s.replicas.Shard(0, func(state *shard.State) error { days = state.RetainDays(); return nil }); err != nil || days != 90 {
		t.Errorf("the shard keeps %d days; error %v", days, err)
	}
}
