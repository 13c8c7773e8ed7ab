package server_test

import (
	"path/filepath"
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
	c := servertest.Start(t, 1, server.Config{Shards: 1, KeyFile: newKeyFile(t)})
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
	c.Configure(0, func(cfg *server.Config) { cfg.Dir, cfg.WallClock = t.TempDir(), clockOffBy(25*time.Hour) })
	c.Run(0)
	awaitAdvice(t, c, "its key is not new")
	c.Run(1)
	c.Run(2)
	c.AwaitReady()
	if !must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})).GetPaused() {
		t.Error("the pause is lost")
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
