package server_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAShardThatLostEveryCopyIsRefusedUntilThatIsAccepted(t *testing.T) { loseEveryCopy(t, true) }

func TestAShardThatIsLostBeforeItsRollIsSavedComesBackEmpty(t *testing.T) { loseEveryCopy(t, false) }

func loseEveryCopy(t *testing.T, rolled bool) {
	if testing.Short() {
		t.Skip("an accepted loss waits out the probers' leases")
	}
	t.Parallel()
	c, ctx := servertest.Start(t, 3, server.Config{Shards: 3, Replicas: 1}), t.Context()
	const paths = 20
	for i := range paths {
		must(c.Client.Import(ctx, &api.ImportRequest{Records: []*api.Record{record(fmt.Sprint("vp", i), time.Now().Add(-time.Hour), "192.0.2.1")}}))
	}
	var lost *api.Shard
	for _, shard := range must(c.Client.GetStatus(ctx, &api.GetStatusRequest{})).GetShards() {
		if shard.GetReplicas()[0] == c.Addresses[2] {
			lost = shard
		}
	}
	servertest.Await(t, "the shard's roll", func() bool {
		var roll struct {
			Lists shard.Lists `cbor:"3,keyasint"`
		}
		_, err := c.Latest.ReadCatalog(ctx, func(cat *catalog.State) {
			_ = codec.Unmarshal(cat.Setting(fmt.Sprint("roll/", lost.GetIndex())), &roll)
		})
		return err == nil && uint64(len(roll.Lists.Of)) == lost.GetPaths()
	})
	accept := &api.AcceptLossRequest{Shards: []uint32{lost.GetIndex()}}
	_, err := c.Client.AcceptLoss(ctx, accept)
	refusedWith(t, err, connect.CodeFailedPrecondition, "is not lost")
	_, err = c.Client.AcceptLoss(ctx, &api.AcceptLossRequest{Shards: []uint32{3}})
	refusedWith(t, err, connect.CodeInvalidArgument, "numbered 0 to 2")

	before := &api.MembershipRequest{Cursor: must(c.Client.GetMembership(ctx, &api.MembershipRequest{})).GetCursor()}
	c.Stop(2)
	c.Configure(2, func(cfg *server.Config) { cfg.Dir = t.TempDir() })
	c.Run(2)
	for _, address := range c.Addresses {
		cl := c.Dial(address)
		servertest.Await(t, "the loss to show", func() bool {
			status, err := cl.GetStatus(ctx, &api.GetStatusRequest{})
			if status.GetReady() {
				t.Fatalf("%s is ready", address)
			}
			return err == nil && status.GetShards()[lost.GetIndex()].GetLost()
		})
	}
	for _, address := range c.Addresses[1:] {
		_, err = c.Dial(address).CountPaths(ctx, &api.ListPathsRequest{})
		refusedWith(t, err, connect.CodeUnavailable, fmt.Sprint("changewatch servers accept-loss ", lost.GetIndex()))
	}

	tracked := paths
	if !rolled { // taking it back makes sure of what an earlier loss would leave to chance
		swap := &catalog.Swap{Key: fmt.Sprint("roll/", lost.GetIndex())}
		must(c.Latest.ReadCatalog(ctx, func(cat *catalog.State) { swap.Old = cat.Setting(swap.Key) }))
		must(c.Latest.Commit(ctx, &catalog.Entry{Swap: swap}))
		tracked -= int(lost.GetPaths())
	}
	for range 2 {
		must(c.Client.AcceptLoss(ctx, accept))
	}
	c.AwaitReady()
	if shard := must(c.Client.GetStatus(ctx, &api.GetStatusRequest{})).GetShards()[lost.GetIndex()]; shard.GetLost() || shard.GetLossAcceptedAt() == nil {
		t.Errorf("status has %v", shard)
	}
	// The lost paths that the roll has are tracked again, with no routes.
	all, routed := must(c.Client.ListPaths(ctx, &api.ListPathsRequest{Routes: true})).GetPaths(), uint64(0)
	for _, p := range all {
		if len(p.GetRoute().GetHops()) > 0 {
			routed++
		}
	}
	if routed != paths-lost.GetPaths() || routed == paths || len(all) != tracked {
		t.Errorf("%d routes are left of %d, on %d paths, and the shard had %d", routed, paths, len(all), lost.GetPaths())
	}

	_, err = c.Client.GetMembership(ctx, before)
	refusedWith(t, err, connect.CodeInvalidArgument, "accepted a loss")

	var backup, salvaged bytes.Buffer
	var dirs []string
	must(0, c.Client.TakeBackup(ctx, false, func(write func(io.Writer) error) error { return write(&backup) }))
	for i := range c.Addresses {
		c.Stop(i)
		dirs = append(dirs, c.Config(i).Dir)
	}
	must(0, server.Salvage(dirs, slog.New(slog.DiscardHandler), &salvaged))
	for name, file := range map[string]io.Reader{"backup": &backup, "salvage": &salvaged} {
		restored := servertest.Plan(t, 1, server.Config{Shards: 3})
		must(0, server.Restore(restored.Config(0), file))
		restored.Run(0)
		restored.AwaitReady()
		for _, shard := range must(restored.Client.GetStatus(ctx, &api.GetStatusRequest{})).GetShards() {
			if told := shard.GetLossAcceptedAt() != nil; told != (shard.GetIndex() == lost.GetIndex()) {
				t.Errorf("after restoring a %s, status has %v", name, shard)
			}
		}
	}
}

func TestAFormerHolderServesAShardThatWasEmptied(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a copy to be dropped, and then out the probers' leases")
	}
	t.Parallel()
	c, ctx := servertest.Start(t, 2, server.Config{Shards: 10, Replicas: 2}), t.Context()
	for i := range 400 {
		must(c.Client.Import(ctx, &api.ImportRequest{Records: []*api.Record{record(fmt.Sprint("vp", i%10), time.Now().Add(-time.Hour), "192.0.2.1")}}))
	}
	for range 3 {
		must(c.Client.AddServer(ctx, &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
	}
	first := c.Dial(c.Addresses[0])
	shards := func() []*api.Shard { return must(first.GetStatus(ctx, &api.GetStatusRequest{})).GetShards() }
	var moved *api.Shard
	servertest.Await(t, "a shard to leave both founders", func() bool {
		return slices.ContainsFunc(shards(), func(s *api.Shard) bool {
			moved = s
			return !slices.Contains(s.GetReplicas(), c.Addresses[0]) && !slices.Contains(s.GetReplicas(), c.Addresses[1])
		})
	})
	time.Sleep(13 * time.Second) // they keep their copies for 10 s
	for _, address := range moved.GetReplicas() {
		c.Stop(slices.Index(c.Addresses, address))
	}
	for _, address := range moved.GetReplicas() {
		must(first.RemoveServer(ctx, &api.RemoveServerRequest{Address: address}))
	}
	servertest.Await(t, "every shard to go on", func() bool {
		return !slices.ContainsFunc(shards(), func(s *api.Shard) bool {
			if s.GetLost() {
				_, _ = first.AcceptLoss(ctx, &api.AcceptLossRequest{Shards: []uint32{s.GetIndex()}}) // the leader may see the loss later
			}
			return s.GetLost() || s.GetLossAcceptedAt() == nil && slices.Contains(s.GetReplicas(), moved.GetReplicas()[0])
		})
	})
	servertest.Await(t, "its second copy", func() bool { s := shards()[moved.GetIndex()]; return s.GetLeader() != "" && len(s.GetReplicas()) == 2 })
	for _, address := range c.Addresses[:2] {
		cl := c.Dial(address)
		servertest.Await(t, "a founder to be ready", func() bool { return must(cl.GetStatus(ctx, &api.GetStatusRequest{})).GetReady() })
	}
}
