package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wanted"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

// leadingAlone returns a running server that leads the catalog and one shard.
func leadingAlone(t *testing.T, changes ...func(*Config)) *Server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Dir: t.TempDir(), Listener: listener, Shards: 1}
	for _, change := range changes {
		change(&cfg)
	}
	s, err := Open(cfg)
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
	return s
}

// To a leader, an old copy is a shard that lacks a forgotten edit, and has a path that the roll does not.
// The next round brings it in line, and may happen to come before an import: so there are many.
func TestAnImportComesAfterAnOldCopyIsBroughtInLine(t *testing.T) {
	t.Parallel()
	s := leadingAlone(t)
	check := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	lists := shard.NewLists([]route.VP{"vp"})
	lists.Of["vp"].NoOthers = true
	for edit := uint64(1); edit <= 20; edit++ {
		roll, err := codec.Marshal(map[int]any{1: map[route.VP]bool{"vp": false}, 2: edit, 3: lists})
		check(nil, err)
		swap := &catalog.Swap{Key: "roll/0", New: roll}
		check(s.ReadCatalog(t.Context(), func(c *catalog.State) { swap.Old = c.Setting(swap.Key) }))
		check(s.Commit(t.Context(), &catalog.Entry{Swap: swap, ForgetEdits: edit}))

		dest := fmt.Sprint("203.0.113.", edit)
		trace := &api.Route{Hops: []string{"192.0.2.1"}, MeasuredAt: timestamppb.New(time.Now().Add(-time.Hour))}
		check(s.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{{VantagePoint: "vp", Destination: dest, Route: trace}}}))
		var forgotten uint64
		check(s.ReadCatalog(t.Context(), func(c *catalog.State) { forgotten = c.ForgottenEdits() }))
		check(nil, s.awaitEdit(t.Context(), forgotten, nil))
		check(s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "vp", Destination: dest}))
	}
}

// Once a removal is confirmed it may land, though its caller gives up and goes on to import.
func TestAnImportComesAfterARemovalThatIsStillOnItsWay(t *testing.T) {
	t.Parallel()
	s := leadingAlone(t)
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
		_, err := s.fencing()(func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			_, err := s.Import(ctx, req.Any().(*api.ImportRequest))
			return nil, err
		})(ctx, connect.NewRequest(&api.ImportRequest{Records: []*api.Record{{VantagePoint: vp, Destination: dest, Route: trace}}}))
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
