package server_test

import (
	"path/filepath"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/servertest"
	"changewatch.dev/changewatch/internal/store/durable"
)

func TestAServerThatWasAddedWithoutAKeyIsReachedWithOne(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 2, server.Config{Shards: 1})
	must(c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
	c.AwaitReady()
	key := filepath.Join(t.TempDir(), "cluster.key")
	if err := durable.WriteFile(key, auth.NewKey().PEM()); err != nil {
		t.Fatal(err)
	}
	for i := range c.Addresses {
		c.Stop(i)
		c.Configure(i, func(cfg *server.Config) { cfg.KeyFile = key })
	}
	for i := range c.Addresses {
		c.Run(i)
	}
	c.AwaitReady()
}
