//go:build knownissues

package server_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func acknowledges(t *testing.T, c *servertest.Cluster) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := c.Dial(c.Addresses[0]).SetPaused(ctx, &api.SetPausedRequest{Paused: true})
	return err == nil
}

func TestSurvivorsThatWereNeverReachedTakeNoWrites(t *testing.T) {
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	backup := backupOf(t, old)
	old.Stop(0)
	restored := restoredFrom(t, backup)
	newIdleProber(restored, "vp", 1, 0).callUntil(t, "a lease", func() bool { return true })
	restored.Stop(0) // to the old server, that is the same as a cut
	old.Run(0)
	if acknowledges(t, old) {
		t.Error("a server that a restore has replaced acknowledged a write")
	}
}

func TestADrillWithMoreProbersLeavesProductionAlone(t *testing.T) {
	production := servertest.Start(t, 1, server.Config{Shards: 1})
	backup := backupOf(t, production)
	production.Stop(0)
	drill := restoredFrom(t, backup)
	newIdleProber(drill, "test", 1, 0).callUntil(t, "a lease", func() bool { return true })
	production.Run(0)
	for met := time.Now(); time.Since(met) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		if problems := fmt.Sprint(statusOf(t, production).GetProblems()); strings.Contains(problems, "replaced") {
			t.Fatalf("production says %s", problems)
		}
	}
}

func TestAFounderThatIsWipedOnItsFirstDayFoundsNoSecondCluster(t *testing.T) {
	c := servertest.Start(t, 1, server.Config{Shards: 1, KeyFile: newKeyFile(t)})
	first, others := c.Config(0).Peers, []int{c.Join(), c.Join()}
	c.Stop(0)
	c.Configure(0, func(cfg *server.Config) { cfg.Peers = c.Addresses })
	c.Run(0)
	for _, i := range others {
		servertest.Await(t, "a server to be added", func() bool {
			_, err := c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[i]})
			return err == nil
		})
	}
	c.AwaitReady()
	for i := range c.Addresses {
		c.Stop(i)
	}
	c.Configure(0, func(cfg *server.Config) { cfg.Dir, cfg.Peers = t.TempDir(), first }) // it is provisioned afresh
	c.Run(0)
	if acknowledges(t, c) {
		t.Error("a wiped server of three acknowledged a write by itself")
	}
}
