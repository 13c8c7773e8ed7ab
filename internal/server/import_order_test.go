package server

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wanted"
)

// Once a removal is confirmed it may land, though its caller gives up and goes on to import.
func TestAnImportComesAfterARemovalThatIsStillOnItsWay(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(Config{Dir: t.TempDir(), Listener: listener, Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = s.Run(t.Context()) })
	s.replicas.clock.HearCaller(s.replicas.clock.Wall())
	for s.Ready(t.Context()) != nil || !s.leaders.At(0).shard.term.Load().live() || !s.replicas.catalog.term.Load().live() {
		time.Sleep(leaderPoll)
	}
	_, leave, err := s.catalogWrites.enter(t.Context(), &s.replicas.catalog.member)
	if err != nil {
		t.Fatal(err)
	}
	results := make(chan error, 2)
	untilConfirmed := func(write func(context.Context) error) {
		confirmed, confirm := context.WithCancel(t.Context())
		go func() {
			defer confirm()
			results <- write(wanted.While(t.Context(), func(context.Context) error { confirm(); return nil }))
		}()
		<-confirmed.Done()
	}
	const vp, dest = "vp", "203.0.113.1"
	untilConfirmed(func(ctx context.Context) error {
		_, err := s.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{Remove: []string{dest}})
		return err
	})
	untilConfirmed(func(ctx context.Context) error {
		trace := &api.Route{Hops: []string{"192.0.2.1"}, MeasuredAt: timestamppb.New(time.Now().Add(-time.Hour))}
		_, err := s.Import(ctx, &api.ImportRequest{Records: []*api.Record{{VantagePoint: vp, Destination: dest, Route: trace}}})
		return err
	})
	leave()
	if err := errors.Join(<-results, <-results); err != nil {
		t.Fatal(err)
	}
	if _, err := s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: vp, Destination: dest}); err != nil {
		t.Errorf("the imported path is gone: %v", err)
	}
}
