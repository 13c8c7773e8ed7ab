package server_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/servertest"
	"changewatch.dev/changewatch/internal/store/durable"
)

func newKeyFile(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "cluster.key")
	must(0, durable.WriteFile(file, auth.NewKey().PEM()))
	return file
}

func clockOffBy(d time.Duration) func() time.Time {
	return func() time.Time { return time.Now().Add(d) }
}

func TestAWipedFirstServerFoundsNoSecondCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts servers three times")
	}
	t.Parallel()
	var aged atomic.Int64
	c := servertest.Start(t, 1, server.Config{Shards: 1, KeyFile: newKeyFile(t), WallClock: func() time.Time { return time.Now().Add(time.Duration(aged.Load())) }})
	aged.Store(int64(25 * time.Hour))
	// The usual client's token would not outlast the day.
	c.Client = must(client.New(c.Addresses, client.Options{Token: must(auth.LoadKey(c.Config(0).KeyFile)).FirstToken()}))
	defer c.Client.Close()
	for range 2 {
		must(c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
	}
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	c.AwaitReady()
	for i := range c.Addresses {
		c.Stop(i)
	}
	c.Configure(0, func(cfg *server.Config) { cfg.Dir = t.TempDir() })
	c.Run(0)
	awaitAdvice(t, c, "its key is not new")
	c.Run(1)
	c.Run(2)
	c.AwaitReady()
	if !must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})).GetPaused() {
		t.Error("the pause is lost")
	}
}

func TestAClusterDoesNotOutgrowAServerThatCouldFoundAnother(t *testing.T) {
	for name, cfg := range map[string]server.Config{"with a new key": {}, "with --found": {Found: true, WallClock: clockOffBy(-25 * time.Hour)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg.Shards, cfg.KeyFile = 1, newKeyFile(t)
			c := servertest.Start(t, 1, cfg)
			must(c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
			c.AwaitReady()
			third := &api.AddServerRequest{Address: c.Addresses[c.Join()]}
			if _, err := c.Client.AddServer(t.Context(), third); !strings.Contains(fmt.Sprint(err), "restart it with --peers "+strings.Join(c.Addresses, ",")) {
				t.Fatalf("adding a third: %v", err)
			}
			c.Stop(0)
			c.Configure(0, func(cfg *server.Config) { cfg.Peers = c.Addresses })
			c.Run(0)
			servertest.Await(t, "the third to be added", func() bool {
				_, err := c.Client.AddServer(t.Context(), third)
				return err == nil
			})
			c.AwaitReady()

			for i := range c.Addresses {
				c.Stop(i)
			}
			c.Configure(0, func(cfg *server.Config) { cfg.Dir = t.TempDir() }) // a new machine, with nothing beside the directory either
			c.Run(0)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if _, err := c.Client.SetPaused(ctx, &api.SetPausedRequest{Paused: true}); err == nil {
				t.Error("a wiped server of three acknowledged a write by itself")
			}
			awaitAdvice(t, c, "has not heard from")
		})
	}
}

func TestAKeyThatIsNotNewFoundsAClusterOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	c := servertest.Plan(t, 1, server.Config{Shards: 1, KeyFile: newKeyFile(t), WallClock: clockOffBy(-25 * time.Hour)})
	c.Run(0)
	awaitAdvice(t, c, "start "+c.Addresses[0]+" once with --found")
	c.Stop(0)
	c.Configure(0, func(cfg *server.Config) { cfg.Found = true })
	c.Run(0)
	c.AwaitReady()
}
