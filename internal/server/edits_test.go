package server_test

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// adding returns the request that adds n destinations, numbered from first.
func adding(first, n int) *api.UpdateDestinationsRequest {
	req := &api.UpdateDestinationsRequest{}
	for i := first; i < first+n; i++ {
		req.Add = append(req.Add, &api.Destination{Address: fmt.Sprintf("10.%d.%d.%d", i>>16, i>>8&255, i&255)})
	}
	return req
}

// pathsAt returns how many paths each vantage point has, or nil if that cannot be told just now.
func pathsAt(t *testing.T, c *servertest.Cluster) map[string]uint32 {
	res, err := c.Client.ListVantagePoints(t.Context(), &api.ListVantagePointsRequest{})
	if err != nil {
		return nil
	}
	paths := map[string]uint32{}
	for _, vp := range res.GetVantagePoints() {
		paths[vp.GetName()] = vp.GetPaths()
	}
	return paths
}

func TestOnlyAnOperatorBringsAVantagePointBackAndThenItGetsTheCommonList(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 2})
	want := func(when, paths string) {
		if got := fmt.Sprint(pathsAt(t, c)); got != paths {
			t.Errorf("%s: got %s, want %s", when, got, paths)
		}
	}
	must(c.Client.UpdateDestinations(t.Context(), adding(1, 2)))
	must(c.Client.SetVantagePoints(t.Context(), &api.SetVantagePointsRequest{Names: []string{"ams", "fra", "lon"}}))
	must(c.Client.RemoveVantagePoints(t.Context(), &api.RemoveVantagePointsRequest{Names: []string{"fra", "lon"}}))
	newIdleProber(c, "fra", 1, 0).callUntil(t, "a lease", func() bool { return true })
	must(c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{VantagePoints: []string{"lon"}, Remove: []string{"10.0.0.1"}}))
	must(c.Client.UpdateDestinations(t.Context(), adding(3, 3)))
	want("while they are removed", "map[ams:5]")
	must(c.Client.SetVantagePoints(t.Context(), &api.SetVantagePointsRequest{Names: []string{"fra", "lon"}}))
	want("once they are added again", "map[ams:5 fra:5 lon:5]")
}

// With one replica of each shard, those of a stopped server have no leader until it is back.
func TestAShardThatWasDownTakesUpTheDestinationsThatOthersGot(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Replicas: 1})
	names := []string{"a", "b", "c", "d"} // one in each shard
	must(c.Client.SetVantagePoints(t.Context(), &api.SetVantagePointsRequest{Names: names}))
	c.Stop(2)
	cl := c.Dial(c.Addresses[0])
	ctx, giveUp := context.WithCancel(t.Context())
	failed := make(chan error, 1)
	go func() {
		_, err := cl.UpdateDestinations(ctx, adding(1, 3))
		failed <- err
	}()
	servertest.Await(t, "the other shards", func() bool {
		status, _ := cl.GetStatus(t.Context(), &api.GetStatusRequest{})
		return status.GetPaths() > 0
	})
	if giveUp(); <-failed == nil {
		t.Error("it was acknowledged while a shard lacked it")
	}
	c.Run(2)
	c.AwaitReady()
	must(cl.UpdateDestinations(t.Context(), adding(4, 1)))
	if got := fmt.Sprint(pathsAt(t, c)); got != "map[a:4 b:4 c:4 d:4]" {
		t.Errorf("got %s", got)
	}
}

func TestASmallChangeOfALongListTakesLittleDisk(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	const long, changes = 50_000, 40
	must(c.Client.UpdateDestinations(t.Context(), adding(1, long)))
	for i := range changes {
		must(c.Client.UpdateDestinations(t.Context(), adding(long+1+i, 1)))
	}
	c.Stop(0)
	var size int64
	if err := filepath.Walk(c.Config(0).Dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	if size > 12<<20 { // about a dozen copies of the list
		t.Errorf("the data takes %d bytes", size)
	}
}

func TestTheCallerHearsOfEachDestinationThatIsMovedOrMerged(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	must(c.Client.SetVantagePoints(t.Context(), &api.SetVantagePointsRequest{Names: []string{"ams"}}))
	must(c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: "10.0.0.0/16"}}}))
	ack := must(c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{
		Add: []*api.Destination{{Address: "10.0.0.0/24"}, {Address: "10.0.0.1"}, {Address: "10.0.0.0/24", Labels: map[string]string{"customer": "acme"}}},
	}))
	const want = "[10.0.0.0/24 is listed again with other labels, and its last row counts. 10.0.0.0/16 is now probed at 10.0.1.1, since 10.0.0.1 is in a more specific prefix.]"
	if got := fmt.Sprint(ack.GetWarnings()); got != want || pathsAt(t, c)["ams"] != 3 {
		t.Errorf("the paths are %v, and the warnings %s", pathsAt(t, c), got)
	}
}

func TestWithAShardDownNoMoveOrMisspeltPauseIsAcknowledged(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Replicas: 1})
	names := []string{"a", "b", "c", "d"} // one in each shard
	must(c.Client.SetVantagePoints(t.Context(), &api.SetVantagePointsRequest{Names: names}))
	must(c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: "10.0.0.0/24"}}}))
	c.Stop(2)
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true, VantagePoints: names}))
	once := api.NewChangewatchClient(http.DefaultClient, "http://"+c.Addresses[0])
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() {
			if _, err := once.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{VantagePoints: []string{name}, Add: []*api.Destination{{Address: "10.0.0.1/32"}}}); err == nil {
				t.Errorf("the move was acknowledged at %s while a shard lacked it", name)
			}
		})
		calls.Go(func() {
			if _, err := once.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true, VantagePoints: []string{"x" + name}}); err == nil {
				t.Errorf("x%s was paused", name)
			}
		})
	}
	calls.Wait()
}

func TestASyncLeavesADestinationWhereAPersonWantsIt(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 2})
	must(c.Client.SetVantagePoints(t.Context(), &api.SetVantagePointsRequest{Names: []string{"ams", "fra"}}))
	must(c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{VantagePoints: []string{"ams"}, Add: []*api.Destination{{Address: "198.18.0.1"}}}))
	syncInTurn(t, c, "198.18.0.0/24", "198.18.1.0/24")
	if got := fmt.Sprint(pathsAt(t, c)); got != "map[ams:2 fra:1]" {
		t.Error("got", got)
	}
}

// syncInTurn syncs to one table after another, each of a single prefix.
func syncInTurn(t *testing.T, c *servertest.Cluster, prefixes ...string) {
	for _, prefix := range prefixes {
		must(c.Client.SyncDestinations(t.Context(), &api.SyncDestinationsRequest{Routes: []*api.Origin{{Prefix: prefix, Asn: 64500}}, Keep: durationpb.New(0)}))
	}
}
