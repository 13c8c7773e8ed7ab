package server_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func salvage(dirs ...string) (file *bytes.Buffer, said string, err error) {
	file, log := new(bytes.Buffer), new(strings.Builder)
	err = server.Salvage(dirs, slog.New(slog.NewTextHandler(log, nil)), file)
	return file, log.String(), err
}

func TestNoOneTableIsNeededForASalvage(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	firstEventID(t, c)
	c.Stop(0)
	c.Run(0) // which moves the log into tables
	c.AwaitReady()
	c.Stop(0)
	var withoutCatalog []*bytes.Buffer
	for _, table := range must(filepath.Glob(filepath.Join(c.Config(0).Dir, "*.sst"))) {
		whole := must(os.ReadFile(table))
		must(0, os.Truncate(table, 0))
		file, said, err := salvage(c.Config(0).Dir)
		var want error
		if strings.Contains(said, "lacks a shard") { // which is the only one
			want = replica.ErrOnlyCatalog
		}
		if !errors.Is(err, want) {
			t.Fatalf("without %s: %v", table, err)
		}
		if strings.Contains(said, "lacks the catalog") {
			withoutCatalog = append(withoutCatalog, file)
		}
		must(0, os.WriteFile(table, whole, 0o600))
	}
	if len(withoutCatalog) == 0 {
		t.Fatal("no table held the catalog")
	}

	c = servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(c.Config(0), withoutCatalog[0]))
	c.Run(0)
	c.AwaitReady()
	if status := must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})); !status.GetPaused() || status.GetPaths() != 2*servertest.Dests {
		t.Fatalf("the status is %v", status)
	}
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
	network := c.Probe("lon", "par")
	servertest.Await(t, "probing to resume", func() bool { return network.Orders.Load() > 0 })
}

func TestAnEarlierReleasesDirectoryIsSalvagedWhole(t *testing.T) {
	eachReleased(t, func(t *testing.T, r *released) {
		file, said, err := salvage(filepath.Join(r.dir, "server1"))
		if err != nil || strings.Contains(said, "WARN") {
			t.Fatalf("it returned %v, and said: %s", err, said)
		}
		r.wantWhole(r.restored(file, 0))
	})
}
