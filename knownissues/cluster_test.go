//go:build knownissues

package knownissues

import (
	"bytes"
	"context"
	"io"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func founderAloneAgain(a attempt) error {
	c := servertest.Start(a, 1, server.Config{Shards: 1})
	for range 2 {
		a.must(c.Client.AddServer(a.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
	}
	c.AwaitReady()
	for i := range c.Addresses {
		c.Stop(i)
	}
	c.Configure(0, func(cfg *server.Config) { cfg.Dir = a.TempDir() }) // a new machine, with nothing beside the directory either
	c.Run(0)
	ctx, cancel := context.WithTimeout(a.Context(), 30*time.Second)
	defer cancel()
	_, err := c.Client.SetPaused(ctx, &api.SetPausedRequest{Paused: true})
	return bugIf(err == nil, "a wiped server of three acknowledged a write by itself")
}

func survivorsTakeWrites(a attempt) error {
	old, restored := servertest.Start(a, 1, server.Config{Shards: 1}), servertest.Plan(a, 1, server.Config{Shards: 1})
	var file bytes.Buffer
	a.must(nil, old.Client.TakeBackup(a.Context(), false, func(write func(io.Writer) error) error { return write(&file) }))
	a.must(nil, server.Restore(restored.Config(0), &file))
	restored.Run(0)
	restored.AwaitReady()
	_, err := old.Client.SetPaused(a.Context(), &api.SetPausedRequest{Paused: true})
	return bugIf(err == nil, "the cluster that a restore replaced acknowledged a write")
}
