package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// grownAndStopped began as one server, whose peers still name no other. It returns a copy of that one's directory from then.
func grownAndStopped(t *testing.T) (c *servertest.Cluster, old string) {
	c, old = servertest.Start(t, 1, server.Config{Shards: 1}), t.TempDir()
	c.Stop(0)
	must(0, os.CopyFS(old, os.DirFS(c.Config(0).Dir)))
	c.Run(0)
	c.AwaitReady()
	for range 2 {
		must(c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
		c.AwaitReady()
	}
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	for i := range c.Addresses {
		c.Stop(i)
	}
	must(0, os.RemoveAll(c.Config(0).Dir))
	return c, old
}

// awaitAdvice wants the first server to say something before it is ever ready.
func awaitAdvice(t *testing.T, c *servertest.Cluster, advice string) {
	servertest.Await(t, "the advice", func() bool {
		status, _ := c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})
		if status.GetReady() {
			t.Fatal("it is ready by itself")
		}
		return strings.Contains(strings.Join(status.GetProblems(), " "), advice)
	})
}

func TestTheFirstServerWaitsForTheRestThoughItsDirectoryHasForgottenThem(t *testing.T) {
	t.Parallel()
	for name, advice := range map[string]string{"empty": "has known a cluster", "old": "cannot tell whether its disk is up to date"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, old := grownAndStopped(t)
			if name == "old" {
				must(0, os.Rename(old, c.Config(0).Dir))
			}
			c.Run(0)
			awaitAdvice(t, c, advice)
			c.Run(1)
			c.Run(2)
			c.AwaitReady()
			if !must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})).GetPaused() {
				t.Error("the pause is lost")
			}
		})
	}
}

func TestAFormerMemberFoundsAClusterOnceItsNoteIsDeleted(t *testing.T) {
	t.Parallel()
	c, _ := grownAndStopped(t)
	note := filepath.Join(c.Config(0).Dir+".members", "members.json")
	c.Run(0)
	awaitAdvice(t, c, "delete "+note)
	c.Stop(0)
	must(0, os.Remove(note))
	c.Run(0)
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
}

func TestTheNoteIsStoredOnceItCanBe(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	dir := c.Config(0).Dir + ".members"
	must(0, os.WriteFile(dir, nil, 0o600))
	must(c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[c.Join()]}))
	servertest.Await(t, "the last change of members", func() bool {
		status := c.Latest.Node().Status()
		return status.Ready && status.Moving == 0
	})
	first := c.Dial(c.Addresses[0])
	must(first.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	must(0, os.Remove(dir))
	servertest.Await(t, "the note", func() bool {
		must(first.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
		_, err := os.Stat(filepath.Join(dir, "members.json"))
		return err == nil
	})
}
