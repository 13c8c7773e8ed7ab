package server_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func awaitLease(t *testing.T, line *link.Prober, relayedTo string) {
	t.Helper()
	servertest.Await(t, "a lease by way of "+relayedTo, func() bool {
		reply, err := line.Sync(t.Context(), &probe.SyncRequest{Version: probe.Version, Brief: true, VP: "vp", Process: probe.Process{Nonce: 1}})
		return err == nil && reply.Epoch != 0 && reply.RelayedTo == relayedTo
	})
}

func TestAProberThatIsCutOffFromItsLeaderAloneIsServed(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Shards: 1, Replicas: 1})
	leader := must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})).GetShards()[0].GetReplicas()[0]
	var mended atomic.Bool
	line := link.NewProber(c.Addresses, link.New(nil, func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == leader && !mended.Load() {
			return nil, errors.New("no route to host")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	awaitLease(t, line, leader)
	mended.Store(true)
	awaitLease(t, line, "")
}

func TestAProberOutlivesTheServersThatItWasGiven(t *testing.T) {
	t.Parallel()
	outlivesItsLeader(t)
}

func TestARemovedServerThatStillAnswersStrandsNoProber(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	link.Sync.Handle(mux, 1<<10, func(context.Context, *probe.SyncRequest) (*probe.SyncReply, error) { return nil, link.NotLeader("") })
	removed := httptest.NewServer(mux)
	defer removed.Close()
	outlivesItsLeader(t, removed.Listener.Addr().String())
}

func outlivesItsLeader(t *testing.T, others ...string) {
	c := servertest.Start(t, 3, server.Config{Shards: 1})
	var leader string
	servertest.Await(t, "a leader", func() bool {
		leader = must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})).GetShards()[0].GetLeader()
		return leader != ""
	})
	line := link.NewProber(append([]string{leader}, others...), link.New(nil, nil))
	awaitLease(t, line, "")
	c.Stop(slices.Index(c.Addresses, leader))
	awaitLease(t, line, "")
}

func TestARestartedProberStillKnowsTheMembers(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Shards: 1})
	file, given, log := filepath.Join(t.TempDir(), "members.json"), c.Addresses[:1], slog.New(slog.DiscardHandler)
	run := func() {
		line := link.NewProber(given, link.New(nil, nil))
		line.Members = link.OpenMembers(file, given, log)
		awaitLease(t, line, "")
	}
	run()
	c.Stop(0)
	run()
	if kept := link.OpenMembers(file, []string{"other.invalid:1"}, log).After(nil); kept != nil {
		t.Errorf("a prober that was given other servers keeps %v", kept)
	}
}
