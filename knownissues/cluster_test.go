//go:build knownissues

package knownissues

import (
	"context"
	"os"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func founderRolledBack(a attempt) error {
	c := servertest.Start(a, 1, server.Config{Shards: 1})
	image := a.TempDir()
	c.Stop(0)
	a.must(nil, os.CopyFS(image, os.DirFS(c.Config(0).Dir)))
	c.Run(0)
	c.AwaitReady()
	for range 2 {
		a.must(c.Client.AddServer(a.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
	}
	c.AwaitReady()
	for i := range c.Addresses {
		c.Stop(i)
	}
	c.Configure(0, func(cfg *server.Config) { cfg.Dir = image }) // with nothing beside the directory either
	c.Run(0)
	ctx, cancel := context.WithTimeout(a.Context(), 30*time.Second)
	defer cancel()
	_, err := c.Dial(c.Addresses[0]).SetPaused(ctx, &api.SetPausedRequest{Paused: true}) // like curl, it has not seen the cluster before
	return bugIf(err == nil, "a rolled-back server of three acknowledged a write by itself")
}
