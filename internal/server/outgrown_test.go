package server_test

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestARolledBackMachineAcknowledgesNothingToCallersThatSawItsClusterGrow(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a refusal")
	}
	t.Parallel()
	c, image := servertest.Start(t, 1, server.Config{Shards: 1}), t.TempDir()
	c.Stop(0)
	must(0, os.CopyFS(image, os.DirFS(c.Config(0).Dir)))
	c.Run(0)
	c.AwaitReady()
	p := newIdleProber(c, "vp", 1, 0)
	for range 2 {
		must(c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
	}
	c.AwaitReady()
	p.callUntil(t, "a lease", func() bool { return true })
	for i := range c.Addresses {
		c.Stop(i)
	}
	c.Configure(0, func(cfg *server.Config) { cfg.Dir = image }) // with nothing beside the directory either
	c.Run(0)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := c.Client.SetPaused(ctx, &api.SetPausedRequest{Paused: true}); !says(err, "may have been rolled back") {
		t.Errorf("to a write it says %v", err)
	}
	servertest.Await(t, "the prober's refusal", func() bool {
		_, err := p.line.Sync(t.Context(), new(p.Request(time.Since(p.began))))
		if err == nil {
			t.Fatal("it serves the prober")
		}
		return says(err, "may have been rolled back")
	})
}

func TestACallerFollowsAClusterThatShrinksOrIsRestoredSmaller(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves shards")
	}
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Shards: 1})
	backup, away, longAway := backupOf(t, c), c.Dial(c.Addresses[0]), c.Dial(c.Addresses[0])
	must(away.SetPaused(t.Context(), &api.SetPausedRequest{}))
	must(longAway.SetPaused(t.Context(), &api.SetPausedRequest{}))
	for _, address := range c.Addresses[1:] {
		must(c.Client.RemoveServer(t.Context(), &api.RemoveServerRequest{Address: address}))
	}
	first := c.Dial(c.Addresses[0])
	servertest.Await(t, "the others to leave", func() bool {
		return len(must(first.GetStatus(t.Context(), &api.GetStatusRequest{})).GetServers()) == 1
	})
	must(away.SetPaused(t.Context(), &api.SetPausedRequest{}))

	for i := range c.Addresses {
		c.Stop(i)
	}
	c.Configure(0, func(cfg *server.Config) { cfg.Dir, cfg.Peers = t.TempDir(), nil })
	must(0, server.Restore(c.Config(0), bytes.NewReader(backup)))
	c.Run(0)
	must(longAway.SetPaused(t.Context(), &api.SetPausedRequest{}))
}
