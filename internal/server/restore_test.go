package server_test

import (
	"bytes"
	"io"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAProberThatWasPausedAfterTheBackupRunsInTheRestoredCluster(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	p := newIdleProber(c, "vp", 1, 0)
	p.callUntil(t, "a policy", func() bool { return p.Policy().Version > 0 })
	var file bytes.Buffer
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(&file) }))
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	p.callUntil(t, "the pause", func() bool { return p.Policy().Paused })

	c.Stop(0)
	c.Configure(0, func(cfg *server.Config) { cfg.Dir = t.TempDir() })
	must(0, server.Restore(c.Config(0), &file))
	c.Run(0)
	p.callUntil(t, "the restored policy", func() bool { return p.Policy().Version > 0 && !p.Policy().Paused })
}
