//go:build knownissues

package server_test

import (
	"bytes"
	"io"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAPauseComesBackThoughAStandbyCameFirst(t *testing.T) {
	c, backup, dir := servertest.Start(t, 1, server.Config{Shards: 1}), new(bytes.Buffer), t.TempDir()
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(backup) }))
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	p := runProber(t, c, "vp", dir)
	p.awaitExclusions(t, 0)
	p.stop()

	c = servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(c.Config(0), backup))
	c.Run(0)
	standby := runProber(t, c, "vp", t.TempDir())
	standby.awaitExclusions(t, 0)
	standby.stop()
	p = runProber(t, c, "vp", dir)
	if p.awaitExclusions(t, 0); !p.obeyed.Load().Paused {
		t.Error("it probes again")
	}
}
