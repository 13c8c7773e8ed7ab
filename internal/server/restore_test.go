package server_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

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

// firstEventID fails a link, and waits for its event.
func firstEventID(t *testing.T, c *servertest.Cluster) uint64 {
	c.Probe("ams", "fra").WestDown.Store(true)
	var events []*api.Event
	servertest.Await(t, "an event", func() bool {
		list, _ := c.Client.ListEvents(t.Context(), &api.ListEventsRequest{})
		events = list.GetEvents()
		return len(events) > 0
	})
	return events[0].GetId()
}

func TestARestoredClusterUsesNoEventIDThatALostOneMayHave(t *testing.T) {
	t.Parallel()
	c, file := servertest.Start(t, 1, server.Config{Shards: 1}), new(bytes.Buffer)
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(file) }))
	var last uint64
	for restores := range 3 {
		if restores > 0 {
			c.Stop(0)
			c = servertest.Plan(t, 1, server.Config{Shards: 1})
			must(0, server.Restore(c.Config(0), bytes.NewReader(file.Bytes())))
			c.Run(0)
			c.AwaitReady()
		}
		id := firstEventID(t, c)
		if id <= last || id >= 1<<40 {
			t.Fatalf("after %d restores an event has the id %d, and before that one had %d", restores, id, last)
		}
		last = must(c.Client.GetEvent(t.Context(), &api.GetEventRequest{Id: id})).GetEvent().GetId()
	}
}

// The probers and clients of other tests tell a lone server the time at once.
func TestALoneRestoredServerDoesNotNumberEventsFromTheBackupsTime(t *testing.T) {
	t.Parallel()
	c, file := servertest.Plan(t, 1, server.Config{Shards: 1}), new(bytes.Buffer)
	c.Configure(0, offBy(-tenDays))
	c.Run(0)
	c.AwaitReady()
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(file) }))

	c.Stop(0)
	c = servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(c.Config(0), file))
	restored := time.Now()
	c.Run(0)
	servertest.Await(t, "it to lack only the time", func() bool {
		answer, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Addresses[0]+"/readyz", nil)))
		if err != nil {
			return false
		}
		defer answer.Body.Close()
		return answer.StatusCode == http.StatusOK || bytes.Contains(must(io.ReadAll(answer.Body)), []byte("clock"))
	})
	c.AwaitReady()
	last := firstEventID(t, c)
	if at := time.UnixMilli(10 * int64(last)); at.Before(restored.Add(-time.Hour)) {
		t.Errorf("ids go on from %v, as they would at any other restore of this backup", at)
	}
}
