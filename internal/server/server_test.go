package server_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func refusedWith(t *testing.T, err error, code connect.Code, text string) {
	t.Helper()
	if connect.CodeOf(err) != code || !strings.Contains(fmt.Sprint(err), text) {
		t.Errorf("got %v, want %v with %q", err, code, text)
	}
}

func record(vp string, at time.Time, hops ...string) *api.Record {
	return &api.Record{VantagePoint: vp, Destination: "203.0.113.1", Route: &api.Route{Hops: hops, MeasuredAt: timestamppb.New(at)}}
}

func routeOf(vp string) *api.GetRouteRequest {
	return &api.GetRouteRequest{VantagePoint: vp, Destination: "203.0.113.1"}
}

// With one replica of each shard, every server must forward most of what it is asked.
func TestEveryServerAnswersWithTheLatestWrite(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{0, 1} {
		c := servertest.Start(t, 3, server.Config{Replicas: replicas})
		clients := []*client.Client{c.Dial(c.Addresses[0]), c.Dial(c.Addresses[1]), c.Dial(c.Addresses[2])}
		began := time.Now().Add(-time.Hour)
		for i := range 60 {
			vp, hop := fmt.Sprint("vp", i%7), fmt.Sprint("192.0.2.", i+1)
			must(clients[i%3].Import(t.Context(), &api.ImportRequest{Records: []*api.Record{record(vp, began.Add(time.Duration(i)*time.Second), hop)}}))
			reader := clients[(i+1+i/3%2)%3]
			if got := must(reader.GetRoute(t.Context(), routeOf(vp))).GetRoute().GetHops(); !slices.Equal(got, []string{hop}) {
				t.Fatalf("%d replicas: read %v after writing %s", replicas, got, hop)
			}
			if n := must(reader.CountPaths(t.Context(), &api.ListPathsRequest{Through: hop})).GetPaths(); n != 1 {
				t.Fatalf("%d replicas: %d paths through %s", replicas, n, hop)
			}
		}
		for _, cl := range clients {
			_, err := cl.GetRoute(t.Context(), routeOf("nobody"))
			refusedWith(t, err, connect.CodeNotFound, `"nobody"`)
		}
	}
}

func TestAServerWithoutAQuorumRefuses(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{})
	must(c.Client.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{record("vp", time.Now().Add(-time.Hour), "192.0.2.1")}}))
	c.Stop(1)
	must(c.Client.GetRoute(t.Context(), routeOf("vp")))
	c.Stop(2)

	_, err := c.Client.GetRoute(t.Context(), routeOf("vp"))
	refusedWith(t, err, connect.CodeUnavailable, "no quorum")
	if status := must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})); status.GetReady() || len(status.GetProblems()) < 3 {
		t.Errorf("status: %v", status)
	}
	for path, want := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		res, err := http.Get("http://" + c.Addresses[0] + path)
		if err != nil {
			t.Fatal(err)
		}
		if res.Body.Close(); res.StatusCode != want {
			t.Errorf("%s: %s", path, res.Status)
		}
	}

	c.Run(1)
	c.Run(2)
	c.AwaitReady()
	must(c.Dial(c.Addresses[2]).GetRoute(t.Context(), routeOf("vp")))
}

// A read is passed on while this server lacks a shard or is catching up in it, and must then be refused for the same cause.
func TestAReadThatIsPassedOnIsRefusedForWantOfAQuorum(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Replicas: 1})
	c.Stop(2)
	_, err := c.Client.CountPaths(t.Context(), &api.ListPathsRequest{})
	refusedWith(t, err, connect.CodeUnavailable, "no quorum")
}

// With one replica of each shard, those of a stopped server have no leader until it is back.
func TestBackupWaitsForALeader(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Replicas: 1})
	c.Stop(2)
	done, cl := make(chan error), c.Dial(c.Addresses[0])
	go func() {
		stream, err := cl.Backup(t.Context(), &api.BackupRequest{})
		for err == nil && stream.Receive() {
		}
		if err == nil {
			err = cmp.Or(stream.Err(), stream.Close())
		}
		done <- err
	}()
	time.Sleep(2 * time.Second)
	c.Run(2)
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestAnEventIsFollowedThroughTheLossOfItsServer(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{})
	network := c.Probe("ams", "fra", "lon")
	const moved = 3 * servertest.Dests / 2
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()

	var members client.Members
	var id uint64
	reported := func() (n int) {
		for _, state := range []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED} {
			for range members.Paths(id, state) {
				n++
			}
		}
		return n
	}
	network.WestDown.Store(true)
	for update, err := range c.Client.Membership(ctx, &api.MembershipRequest{}) {
		if err = cmp.Or(err, members.Apply(update)); err != nil {
			t.Fatalf("with %d paths reported: %v", reported(), err)
		}
		if id == 0 && len(update.GetEvents()) > 0 {
			id = update.GetEvents()[0].GetId()
			c.Stop(0)
		}
		if network.WestDown.Load() && reported() == moved {
			network.WestDown.Store(false)
		}
		if id != 0 && members.Events[id].Event.GetStatus() == api.EventStatus_EVENT_STATUS_UNDONE {
			break
		}
	}
	if network.WestDown.Load() || len(members.Events) != 1 {
		t.Errorf("%d events, with %d of %d paths", len(members.Events), reported(), moved)
	}
}

func TestOperatorsSteerTheProbing(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{})
	network, ctx := c.Probe("ams"), t.Context()
	trace := &api.TraceRequest{VantagePoint: "ams", Destination: servertest.Dest(0)}
	for _, address := range c.Addresses {
		if res := must(c.Dial(address).Trace(ctx, trace)); res.GetImported() || !res.GetCurrent() {
			t.Errorf("the trace at %s gave %v", address, res)
		}
	}

	_, err := c.Client.SetPaused(ctx, &api.SetPausedRequest{Paused: true, VantagePoints: []string{"asm"}})
	refusedWith(t, err, connect.CodeNotFound, strconv.Quote("asm"))
	must(c.Client.SetPaused(ctx, &api.SetPausedRequest{Paused: true}))
	_, err = c.Client.Trace(ctx, trace)
	refusedWith(t, err, connect.CodeFailedPrecondition, "paused")
	servertest.Await(t, "the orders to stop", func() bool {
		before := network.Orders.Load()
		time.Sleep(time.Second)
		return network.Orders.Load() == before
	})
	must(c.Client.SetPaused(ctx, &api.SetPausedRequest{}))
	must(c.Client.Trace(ctx, trace))

	must(c.Client.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Add: []string{"203.0.113.0/30"}}))
	_, err = c.Client.Trace(ctx, trace)
	refusedWith(t, err, connect.CodeFailedPrecondition, "excluded")

	must(c.Client.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: servertest.Dest(240)}}}))
	servertest.Await(t, "the new destination's route", func() bool {
		return must(c.Client.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: "ams", Destination: servertest.Dest(240)})).GetCurrent()
	})

	// A prober that comes later is given that destination too.
	hello := lease.NewHolder("new", probe.Process{Nonce: 1}, 0).Request(0)
	line := link.NewProber(c.Addresses, link.New(nil, nil))
	servertest.Await(t, "a leader to take the new prober", func() bool {
		_, err := line.Sync(ctx, &hello)
		return err == nil
	})
	must(c.Client.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: "new", Destination: servertest.Dest(240)}))
}

func TestServersComeAndGo(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Replicas: 3})
	c.Probe("ams", "fra")
	joiner := c.Join()
	must(c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[joiner]}))
	c.AwaitReady()
	_, err := c.Client.RemoveServer(t.Context(), &api.RemoveServerRequest{Address: "127.0.0.1:1"})
	refusedWith(t, err, connect.CodeFailedPrecondition, "no server")
	must(c.Client.RemoveServer(t.Context(), &api.RemoveServerRequest{Address: c.Addresses[0]}))
	newcomer := c.Dial(c.Addresses[joiner])
	servertest.Await(t, "the first server to leave", func() bool {
		// Every answer on the way is either right or refused.
		for _, cl := range []*client.Client{c.Dial(c.Addresses[0]), newcomer} {
			if n, err := cl.CountPaths(t.Context(), &api.ListPathsRequest{}); err == nil && n.GetPaths() != 2*servertest.Dests {
				t.Fatalf("counted %d paths", n.GetPaths())
			}
		}
		status, _ := newcomer.GetStatus(t.Context(), &api.GetStatusRequest{})
		return status.GetReady() && len(status.GetServers()) == 3
	})
	c.Stop(0)
	must(newcomer.Trace(t.Context(), &api.TraceRequest{VantagePoint: "fra", Destination: servertest.Dest(0)}))
}

func TestAFloodIsRefusedAndSparesTheRest(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{})
	c.Probe("ams")
	ctx, cancel := context.WithCancel(t.Context())
	var refusal error
	defer cancel()
	// A server that stalls ends its streams, so only those count that are still open.
	var open atomic.Int32
	for began := 0; refusal == nil; began++ {
		if began > 3*128 {
			t.Fatal("the server keeps ending its streams")
		}
		stream := must(c.Client.WatchEvents(ctx, &api.WatchEventsRequest{}))
		if !stream.Receive() {
			refusal = stream.Err()
			continue
		}
		open.Add(1)
		go func() {
			for stream.Receive() {
			}
			if err := stream.Err(); connect.CodeOf(err) == connect.CodeUnavailable && !strings.Contains(err.Error(), "ended its oldest") {
				open.Add(-1)
			}
		}()
		servertest.Await(t, "a limit of 128 streams", func() bool { return open.Load() <= 128 })
	}
	refusedWith(t, refusal, connect.CodeResourceExhausted, "128 streams")
	must(c.Client.Trace(t.Context(), &api.TraceRequest{VantagePoint: "ams", Destination: servertest.Dest(0)}))

	_, err := c.Client.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: strings.Repeat("x", 1<<20)})
	refusedWith(t, err, connect.CodeInvalidArgument, "the limit is 1048576")
}

func TestJSONAndGRPCClientsAreServed(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{})
	c.Probe("ams")
	base := "http://" + c.Addresses[0]
	for body, want := range map[string]string{
		`{"vantage_point": "ams", "destination": "203.0.113.1"}`: `"198.51.100.11"`,
		`{"vantagePoint": "ams", "destination": "203.0.113.1"}`:  `"as_of"`,
		`{"vantage_point": "ams", "dest": "203.0.113.1"}`:        `unknown field \"dest\"`,
	} {
		res, err := http.Post(base+api.ChangewatchGetRouteProcedure, "application/json", strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		got := string(must(io.ReadAll(res.Body)))
		if res.Body.Close(); !strings.Contains(got, want) {
			t.Errorf("%s gave %s, which lacks %s", body, got, want)
		}
	}

	h2c := &http.Transport{Protocols: new(http.Protocols)}
	h2c.Protocols.SetUnencryptedHTTP2(true)
	defer h2c.CloseIdleConnections()
	grpc := api.NewChangewatchClient(&http.Client{Transport: h2c}, base, connect.WithGRPC())
	stream, paths := must(grpc.StreamPaths(t.Context(), &api.ListPathsRequest{Through: servertest.West, PageSize: 30})), 0
	for stream.Receive() {
		paths += len(stream.Msg().GetPaths())
	}
	if stream.Err() != nil || paths != servertest.Dests/2 {
		t.Errorf("gRPC streamed %d paths, and ended with %v", paths, stream.Err())
	}
}

func TestABadImportStoresNothing(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{})
	good := record("vp", time.Now().Add(-time.Hour), "192.0.2.1")
	for text, req := range map[string]*api.ImportRequest{
		`record 2: "192.0.2" is not`: {Records: []*api.Record{good, record("vp", time.Now(), "192.0.2")}},
		"record 2: the name":         {Records: []*api.Record{good, record("a\nb", time.Now(), "192.0.2.1")}},
		"bulk: ":                     {Records: []*api.Record{good}, Bulk: []byte("CWROUTES?")},
	} {
		_, err := c.Client.Import(t.Context(), req)
		refusedWith(t, err, connect.CodeInvalidArgument, text)
	}
	res := must(c.Client.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{record("vp", time.Now().Add(time.Hour), "192.0.2.1")}}))
	if n := must(c.Client.CountPaths(t.Context(), &api.ListPathsRequest{})).GetPaths(); n != 0 || res.GetSkipped()["future_dated"] != 1 {
		t.Errorf("%d paths are stored, and the last import said %v", n, res)
	}
}
