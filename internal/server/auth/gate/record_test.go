package gate_test

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/logs"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// pauses counts the log's lines about them.
type pauses struct{ atomic.Int32 }

func (p *pauses) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("admin call")) && bytes.Contains(line, []byte("SetPaused")) {
		p.Add(1)
	}
	return len(line), nil
}

func TestEveryAdminCallIsLogged(t *testing.T) {
	t.Parallel()
	const calls = 130
	var logged pauses
	_, file := newKey(t)
	c := servertest.Start(t, 1, server.Config{KeyFile: file, Shards: 1, Log: logs.New(&logged, slog.LevelInfo, false)})
	for range calls {
		must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
	}
	if n := logged.Load(); n < calls {
		t.Errorf("%d of %d calls were logged", n, calls)
	}
}
