package server_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// importAtOnce gives a route to each of so many vantage points, in calls that cross.
func importAtOnce(t *testing.T, c *servertest.Cluster, count int) {
	var calls sync.WaitGroup
	for i := range count {
		cl := c.Dial(c.Addresses[i%len(c.Addresses)])
		calls.Go(func() {
			must(cl.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{record(fmt.Sprint("vp", i*i), time.Now().Add(-time.Hour), "192.0.2.1")}}))
		})
	}
	calls.Wait()
}

func placementOf(t *testing.T, c *servertest.Cluster) map[string]uint32 {
	shards := map[string]uint32{}
	for _, vp := range must(c.Client.ListVantagePoints(t.Context(), &api.ListVantagePointsRequest{})).GetVantagePoints() {
		if _, twice := shards[vp.GetName()]; twice {
			t.Fatalf("%s is in two shards", vp.GetName())
		}
		shards[vp.GetName()] = vp.GetShard()
	}
	return shards
}

// wantPlaced checks that those vantage points are listed there, and found by name.
func wantPlaced(t *testing.T, c *servertest.Cluster, want map[string]uint32) {
	t.Helper()
	got := placementOf(t, c)
	for vp, index := range want {
		if _, err := c.Client.CountPaths(t.Context(), &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: vp}}); err != nil || got[vp] != index {
			t.Errorf("%s was in shard %d, and is in %d: %v", vp, index, got[vp], err)
		}
	}
}

func restoredAlone(t *testing.T, file []byte) *servertest.Cluster {
	c := servertest.Plan(t, 1, server.Config{})
	cfg := c.Config(0)
	cfg.Shards = 0
	must(0, server.Restore(cfg, bytes.NewReader(file)))
	c.Run(0)
	c.AwaitReady()
	return c
}

func TestNewVantagePointsFillAddedShardsAndOldOnesStay(t *testing.T) {
	if testing.Short() {
		t.Skip("it founds three clusters")
	}
	t.Parallel()
	c := servertest.Start(t, 4, server.Config{Shards: 2, Replicas: 3})
	importAtOnce(t, c, 6)
	before := placementOf(t, c)
	for range 2 {
		must(c.Client.SetShards(t.Context(), &api.SetShardsRequest{Shards: 5}))
	}
	_, err := c.Client.SetShards(t.Context(), &api.SetShardsRequest{Shards: 4})
	refusedWith(t, err, connect.CodeFailedPrecondition, "has 5 shards, and cannot have fewer")
	_, err = c.Client.SetShards(t.Context(), &api.SetShardsRequest{})
	refusedWith(t, err, connect.CodeInvalidArgument, "1 to 1024 shards")
	importAtOnce(t, c, 15)
	wantPlaced(t, c, before)
	shards, after := statusOf(t, c).GetShards(), placementOf(t, c)
	if len(shards) != 5 || slices.ContainsFunc(shards, func(s *api.Shard) bool { return s.GetVantagePoints() != 3 }) {
		t.Errorf("the shards are %v", shards)
	}

	// An emptied server goes by the cluster, whatever its settings say.
	c.Stop(0)
	c.Configure(0, func(cfg *server.Config) { cfg.Dir, cfg.Shards = t.TempDir(), 16 })
	c.Run(0)
	c.AwaitReady()
	c.Client = c.Dial(c.Addresses[0])
	wantPlaced(t, c, after)

	backup, dirs := backupOf(t, c), []string{}
	for i := range c.Addresses {
		c.Stop(i)
		dirs = append(dirs, c.Config(i).Dir)
	}
	salvaged, said, err := salvage(dirs...)
	if err != nil || strings.Contains(said, "WARN") {
		t.Fatalf("the salvage returned %v, and said: %s", err, said)
	}
	for _, file := range [][]byte{backup, salvaged.Bytes()} {
		c := restoredAlone(t, file)
		must(c.Client.SetShards(t.Context(), &api.SetShardsRequest{Shards: 6}))
		importAtOnce(t, c, 16)
		want := maps.Clone(after)
		want["vp225"] = 5
		wantPlaced(t, c, want)
	}
}

func TestASalvageWithoutTheCatalogFindsWhereEachVantagePointIs(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts three servers in turn")
	}
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	must(c.Client.SetShards(t.Context(), &api.SetShardsRequest{Shards: 3}))
	importAtOnce(t, c, 6)
	want := placementOf(t, c)
	c.Stop(0)
	c.Run(0) // which moves the log into tables
	c.AwaitReady()
	c.Stop(0)
	for _, table := range must(filepath.Glob(filepath.Join(c.Config(0).Dir, "*.sst"))) {
		whole := must(os.ReadFile(table))
		must(0, os.Truncate(table, 0))
		if file, said, err := salvage(c.Config(0).Dir); err == nil && strings.Contains(said, "lacks the catalog") {
			wantPlaced(t, restoredAlone(t, file.Bytes()), want)
			return
		}
		must(0, os.WriteFile(table, whole, 0o600))
	}
	t.Fatal("no table held the catalog")
}

func TestShardsAreAddedDuringAnEvent(t *testing.T) {
	if testing.Short() {
		t.Skip("it follows an event to its end")
	}
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Shards: 2})
	old := c.Probe("ams", "fra")
	old.WestDown.Store(true)
	awaitOnlyEvent(t, c, api.EventStatus_EVENT_STATUS_OPEN, servertest.Dests)
	cursor := must(c.Client.GetMembership(t.Context(), &api.MembershipRequest{})).GetCursor()
	must(c.Client.SetShards(t.Context(), &api.SetShardsRequest{Shards: 4}))
	old.WestDown.Store(false)
	awaitOnlyEvent(t, c, api.EventStatus_EVENT_STATUS_UNDONE, servertest.Dests)

	added := c.Probe("lon", "par")
	if shards := placementOf(t, c); min(shards["lon"], shards["par"]) < 2 {
		t.Fatalf("the shards are %v", shards)
	}
	for _, status := range []api.EventStatus{api.EventStatus_EVENT_STATUS_OPEN, api.EventStatus_EVENT_STATUS_UNDONE} {
		old.WestDown.Store(status == api.EventStatus_EVENT_STATUS_OPEN)
		added.WestDown.Store(old.WestDown.Load())
		awaitOnlyEvent(t, c, status, 2*servertest.Dests)
	}

	// A reader that was away throughout hears of the new shards' part too.
	heard := map[string]bool{}
	for more := true; more; {
		update := must(c.Client.GetMembership(t.Context(), &api.MembershipRequest{Cursor: cursor}))
		cursor, more = update.GetCursor(), update.GetMore()
		for _, account := range update.GetAccounts() {
			heard[account.GetVantagePoint()] = true
		}
	}
	if len(heard) != 4 {
		t.Errorf("it heard of %v", heard)
	}
}

func TestAnEarlierReleasesVantagePointsStayWhereTheirDataIs(t *testing.T) {
	eachReleased(t, func(t *testing.T, r *released) {
		c := r.plan()
		for i := range c.Addresses {
			c.Run(i)
		}
		c.AwaitReady()
		want := placementOf(t, c)
		must(c.Client.SetShards(t.Context(), &api.SetShardsRequest{Shards: 8}))
		for _, vp := range append([]string{"a", "b"}, slices.Collect(maps.Keys(want))...) {
			must(c.Client.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{record(vp, r.clock().Add(-time.Hour), "192.0.2.1")}}))
		}
		wantPlaced(t, c, want)
	})
}
