package server_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestStatusSaysHowOldTheDataWasWhenEveryServerWentBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts servers ten times")
	}
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Shards: 1})
	write := func() time.Time {
		asked := time.Now()
		must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
		return asked
	}
	restartAll := func(meanwhile func(i int)) {
		for i := range 3 {
			c.Stop(i)
		}
		for i := range 3 {
			meanwhile(i)
		}
		for i := range 3 {
			c.Run(i)
		}
		c.AwaitReady()
	}
	if from := statusOf(t, c).GetResumedFrom(); from != nil {
		t.Errorf("a new cluster has resumed from %v", from.AsTime())
	}
	kept, copies := write(), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	restartAll(func(i int) { must(0, os.CopyFS(copies[i], os.DirFS(c.Config(i).Dir))) })
	lost := write()
	restartAll(func(i int) { c.Configure(i, func(cfg *server.Config) { cfg.Dir = copies[i] }) })
	write()
	var status *api.GetStatusResponse
	servertest.Await(t, "every server's answer", func() bool {
		status = statusOf(t, c)
		return len(status.GetProblems()) == 0
	})
	var text strings.Builder
	show.Status(&text, status)
	const lag = time.Second // of the cluster's clock
	if from := status.GetResumedFrom().AsTime(); from.Before(kept.Add(-lag)) || !from.Before(lost) || !strings.Contains(text.String(), "from data last written at") {
		t.Errorf("the last write that it kept was at %v, and the first that it lost at %v. It says:\n%s", kept, lost, &text)
	}

	c.Stop(0)
	c.Run(0)
	c.AwaitReady()
	if from := must(c.Dial(c.Addresses[0]).GetStatus(t.Context(), &api.GetStatusRequest{})).GetResumedFrom(); from != nil {
		t.Errorf("after one server's restart, it has resumed from %v", from.AsTime())
	}
}
