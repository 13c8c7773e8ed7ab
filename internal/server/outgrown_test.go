package server_test

import (
	"bytes"
	"context"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/link"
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

func TestOneCommandsMemoryStopsARolledBackMachineForEveryone(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves shards")
	}
	t.Parallel()
	c, image, memory := servertest.Start(t, 1, server.Config{Shards: 1, KeyFile: newKeyFile(t)}), t.TempDir(), t.TempDir()
	command := func() *client.Client {
		cl := must(client.New(c.Addresses[:1], client.Options{Token: must(auth.LoadKey(c.Config(0).KeyFile)).FirstToken(), Memory: memory}))
		t.Cleanup(cl.Close)
		return cl
	}
	c.Stop(0)
	must(0, os.CopyFS(image, os.DirFS(c.Config(0).Dir)))
	c.Run(0)
	c.AwaitReady()
	must(command().AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
	c.AwaitReady()
	must(command().SetPaused(t.Context(), &api.SetPausedRequest{}))
	c.Stop(0)
	c.Stop(1)
	c.Configure(0, func(cfg *server.Config) { cfg.Dir = image })
	c.Run(0)

	// A word that the key does not vouch for stops nothing.
	file := filepath.Join(memory, url.QueryEscape(c.Addresses[0]))
	told := must(os.ReadFile(file))
	forged := link.ParseExtent(string(told))
	forged.Servers++
	must(0, os.WriteFile(file, []byte(forged.String()), 0o600))
	must(command().SetPaused(t.Context(), &api.SetPausedRequest{}))

	must(0, os.WriteFile(file, told, 0o600))
	for _, caller := range []*client.Client{command(), c.Dial(c.Addresses[0])} { // the second remembers nothing
		if _, err := caller.ListCredentials(t.Context(), &api.ListCredentialsRequest{}); !says(err, "may have been rolled back") {
			t.Errorf("it says %v", err)
		}
	}
	backupOf(t, c)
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
