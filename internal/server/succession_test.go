package server_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func restoredFrom(t *testing.T, backup []byte) *servertest.Cluster {
	c := servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(c.Config(0), bytes.NewReader(backup)))
	c.Run(0)
	return c
}

// refusals returns what a cluster says to a write, a prober and a read.
func refusals(t *testing.T, c *servertest.Cluster) (write, sync, read error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	one := api.NewChangewatchClient(link.New(nil, nil), "http://"+c.Addresses[0])
	_, write = one.SetPaused(ctx, &api.SetPausedRequest{})
	_, sync = link.Sync.Call(ctx, link.New(nil, nil), c.Addresses[0], new(lease.NewHolder("late", probe.Process{Nonce: 9}, 0).Request(0)))
	_, read = one.ListExclusions(ctx, &api.ListExclusionsRequest{})
	return write, sync, read
}

func says(err error, text string) bool { return strings.Contains(fmt.Sprint(err), text) }

func awaitWrites(t *testing.T, c *servertest.Cluster) {
	servertest.Await(t, "a write to be taken", func() bool {
		_, err := c.Client.SetPaused(t.Context(), &api.SetPausedRequest{})
		return err == nil
	})
}

func TestARestoredClusterTakesNoWritesWhileItsSourceWorks(t *testing.T) {
	t.Parallel()
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	restored := restoredFrom(t, backupOf(t, old))
	restored.AwaitReady()
	why := "still working, at " + old.Addresses[0]
	if write, sync, read := refusals(t, restored); !says(write, why) || !says(sync, why) || read != nil {
		t.Errorf("the copy says %v to a write, %v to a prober and %v to a read", write, sync, read)
	}
	if problems := fmt.Sprint(statusOf(t, restored).GetProblems()); !strings.Contains(problems, why) {
		t.Errorf("its problems are %s", problems)
	}
	must(old.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	old.Stop(0)
	restored.Stop(0)
	restored.Run(0)
	awaitWrites(t, restored)
}

func TestADrillThatBeganOutOfReachDoesNotStopItsSource(t *testing.T) {
	t.Parallel()
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	loyal := newIdleProber(old, "vp", 1, 0)
	loyal.callUntil(t, "a lease", func() bool { return true })
	backup := backupOf(t, old)
	old.Stop(0) // so that the drill finds nothing
	drill := restoredFrom(t, backup)
	drill.AwaitReady()
	used := time.Now()
	if write, sync, _ := refusals(t, drill); write != nil || sync != nil {
		t.Fatalf("alone, the drill says %v to a write and %v to a prober", write, sync)
	}
	drill.Stop(0)
	old.Run(0)
	loyal.callUntil(t, "an answer", func() bool { return true })
	away := time.Since(used)
	loyal.callUntil(t, "calls for most of the drill's time", func() bool { return time.Since(used) > 2*away+2*time.Second })
	drill.Run(0)
	drill.AwaitReady()
	// Until it has read its catalog it is a copy in any case, so the verdict is that of later rounds.
	for met := time.Now(); time.Since(met) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		if status := statusOf(t, old); strings.Contains(fmt.Sprint(status.GetProblems()), "replaced") {
			t.Fatalf("the source says %v", status.GetProblems())
		}
		loyal.callUntil(t, "an answer", func() bool { return true })
	}
	why := "still working, at " + old.Addresses[0]
	loyal.callUntil(t, "the drill to give way", func() bool { return strings.Contains(fmt.Sprint(statusOf(t, drill).GetProblems()), why) })
	if write, sync, read := refusals(t, drill); !says(write, why) || !says(sync, why) || read != nil {
		t.Errorf("the drill says %v to a write, %v to a prober and %v to a read", write, sync, read)
	}
	must(old.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
}

func TestSurvivorsServeNothingWhileTheClusterThatReplacedThemRuns(t *testing.T) {
	t.Parallel()
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	backup := backupOf(t, old)
	old.Stop(0)
	restored := restoredFrom(t, backup)
	newIdleProber(restored, "vp", 1, 0).callUntil(t, "a lease", func() bool { return true })
	restored.Stop(0) // its standing outlasts a restart
	restored.Run(0)
	old.Run(0)
	why := "replaced by a restore of its backup, at " + restored.Addresses[0]
	servertest.Await(t, "the survivor to give way", func() bool {
		status := statusOf(t, old)
		return !status.GetReady() && strings.Contains(fmt.Sprint(status.GetProblems()), why)
	})
	if write, sync, read := refusals(t, old); !says(write, why) || !says(sync, why) || !says(read, why) {
		t.Errorf("the survivor says %v to a write, %v to a prober and %v to a read", write, sync, read)
	}
	backupOf(t, old)
	restored.AwaitReady()
	must(restored.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
	restored.Stop(0)
	awaitWrites(t, old)
}
