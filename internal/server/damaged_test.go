package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// restartedWithDamage pauses a cluster of three, stops it, and starts it again. The last server's disk is damaged.
func restartedWithDamage(t *testing.T, meanwhile func(*servertest.Cluster)) *servertest.Cluster {
	c := servertest.Start(t, 3, server.Config{Shards: 2})
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	for i := range c.Addresses {
		c.Stop(i)
	}
	for _, file := range must(filepath.Glob(filepath.Join(c.Config(2).Dir, "marker.manifest.*"))) {
		must(0, os.Remove(file))
	}
	meanwhile(c)
	c.Run(0)
	c.Run(1)
	awaitAdvice(t, c, "until it hears from "+c.Addresses[2])
	if _, err := server.Open(c.Config(2)); !says(err, "is damaged") {
		t.Fatalf("the damaged server says %v", err)
	}
	return c
}

func TestOneDamagedDiskOfThreeDoesNotKeepTheOthersDown(t *testing.T) {
	t.Parallel()
	c := restartedWithDamage(t, func(*servertest.Cluster) {})
	servertest.Await(t, "the other two to go on", func() bool { return statusOf(t, c).GetReady() })
	if !statusOf(t, c).GetPaused() {
		t.Error("the pause is lost")
	}
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
	c.Configure(2, func(cfg *server.Config) { cfg.Dir = t.TempDir() })
	c.Run(2)
	c.AwaitReady()
}

func TestADamagedDiskIsWaitedForIfAnotherIsEmpty(t *testing.T) {
	t.Parallel()
	c := restartedWithDamage(t, func(c *servertest.Cluster) {
		c.Configure(1, func(cfg *server.Config) { cfg.Dir = t.TempDir() })
	})
	if _, err := c.Dial(c.Addresses[0]).ListExclusions(t.Context(), &api.ListExclusionsRequest{}); err == nil {
		t.Error("it went on with one disk of three")
	}
	awaitAdvice(t, c, "until it hears from "+c.Addresses[2])
}
