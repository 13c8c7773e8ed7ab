package server_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

const nextVersion = replica.LatestVersion + 1

func statusOf(t *testing.T, c *servertest.Cluster) *api.GetStatusResponse {
	return must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{}))
}

func backupOf(t *testing.T, c *servertest.Cluster) []byte {
	var file bytes.Buffer
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(&file) }))
	return file.Bytes()
}

// awaitOnlyEvent waits until there is one event, which reports so many paths.
func awaitOnlyEvent(t *testing.T, c *servertest.Cluster, status api.EventStatus, paths int) {
	var events []*api.Event
	defer func() {
		if t.Failed() {
			for _, e := range events {
				t.Logf("event %d was last %v in round %d, with %v", e.GetId(), e.GetStatus(), e.GetRound(), e.GetTally())
			}
		}
	}()
	servertest.Await(t, fmt.Sprintf("one event that is %v with %d paths", status, paths), func() bool {
		events = must(c.Client.ListEvents(t.Context(), &api.ListEventsRequest{})).GetEvents()
		return len(events) == 1 && events[0].GetStatus() == status && int(events[0].GetTally().GetReported()) == paths
	})
}

func wantTooOld(t *testing.T, what string, err error) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), fmt.Sprintf("is at cluster version %d, and this release follows versions up to %d", nextVersion, replica.LatestVersion)) {
		t.Errorf("%s: %v", what, err)
	}
}

func TestAnUpgradeRollsDuringAnEvent(t *testing.T) {
	if testing.Short() {
		t.Skip("it restarts servers seven times")
	}
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{})
	network := c.Probe("ams", "fra")
	install := func(i, version int) {
		c.Stop(i)
		c.Configure(i, func(cfg *server.Config) { cfg.LatestVersion = version })
	}
	restart := func(i, version int) {
		install(i, version)
		c.Run(i)
		c.AwaitReady()
	}
	network.WestDown.Store(true)
	restart(0, nextVersion)
	restart(0, replica.LatestVersion) // there is a way back until the last has the release
	restart(0, nextVersion)
	restart(1, nextVersion)
	awaitOnlyEvent(t, c, api.EventStatus_EVENT_STATUS_OPEN, servertest.Dests)
	servertest.Await(t, "status to name the last server", func() bool {
		var text strings.Builder
		show.Status(&text, statusOf(t, c))
		return strings.Contains(text.String(), fmt.Sprintf(" %d; %d begins once the new release is up on %s too", replica.LatestVersion, nextVersion, c.Addresses[2]))
	})
	restart(2, nextVersion)
	last := c.Dial(c.Addresses[2])
	servertest.Await(t, "the next version", func() bool {
		return must(last.GetStatus(t.Context(), &api.GetStatusRequest{})).GetClusterVersion() == nextVersion
	})
	network.WestDown.Store(false)
	awaitOnlyEvent(t, c, api.EventStatus_EVENT_STATUS_UNDONE, servertest.Dests)

	install(2, replica.LatestVersion)
	old := c.Config(2)
	_, err := server.Open(old)
	wantTooOld(t, "on its own disk", err)
	_, _, err = salvage(old.Dir)
	wantTooOld(t, "salvaging", err)
	old.Dir = t.TempDir()
	wantTooOld(t, "restoring", server.Restore(old, bytes.NewReader(backupOf(t, c))))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	wantTooOld(t, "on an empty disk", must(server.Open(old)).Run(ctx))
	restart(2, nextVersion)
}

func TestANewClusterBeginsAtTheVersionThatAllItsFoundersHave(t *testing.T) {
	t.Parallel()
	for _, oldest := range []int{replica.LatestVersion - 1, replica.LatestVersion} {
		c := servertest.Plan(t, 3, server.Config{Shards: 1})
		c.Configure(2, func(cfg *server.Config) { cfg.LatestVersion = oldest })
		for i := range 3 {
			c.Run(i)
		}
		if c.AwaitReady(); int(statusOf(t, c).GetClusterVersion()) != oldest {
			t.Errorf("with a founder of version %d, it has %d", oldest, statusOf(t, c).GetClusterVersion())
		}
	}
}

func TestARestoreKeepsTheNumberOfReplicasUnlessItIsGivenOne(t *testing.T) {
	t.Parallel()
	file := backupOf(t, servertest.Start(t, 1, server.Config{Shards: 1, Replicas: 3}))
	for given, want := range map[int]uint32{0: 3, 5: 5} {
		c := servertest.Plan(t, 1, server.Config{Shards: 1, Replicas: given})
		must(0, server.Restore(c.Config(0), bytes.NewReader(file)))
		if c.Run(0); statusOf(t, c).GetReplicas() != want {
			t.Errorf("given %d, it has %d", given, statusOf(t, c).GetReplicas())
		}
	}
}
