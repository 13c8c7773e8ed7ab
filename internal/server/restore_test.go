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

func TestARestoredClusterUsesNoEventIDThatALostOneMayHave(t *testing.T) {
	t.Parallel()
	c, file := servertest.Start(t, 1, server.Config{Shards: 1}), new(bytes.Buffer)
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(file) }))
	var last uint64
	for restores := range 3 {
		if restores > 0 {
			c = servertest.Plan(t, 1, server.Config{Shards: 1})
			must(0, server.Restore(c.Config(0), bytes.NewReader(file.Bytes())))
			c.Run(0)
			c.AwaitReady()
		}
		c.Probe("ams", "fra").WestDown.Store(true)
		var events []*api.Event
		servertest.Await(t, "an event", func() bool {
			list, _ := c.Client.ListEvents(t.Context(), &api.ListEventsRequest{})
			events = list.GetEvents()
			return len(events) > 0
		})
		id := events[0].GetId()
		if id <= last || id >= 1<<40 {
			t.Fatalf("after %d restores an event has the id %d, and before that one had %d", restores, id, last)
		}
		last = must(c.Client.GetEvent(t.Context(), &api.GetEventRequest{Id: id})).GetEvent().GetId()
	}
}
