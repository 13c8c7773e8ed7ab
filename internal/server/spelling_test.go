package server_test

import (
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAServerIsAddedOnlyUnderItsOwnName(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Shards: 1})
	joiner := c.Join()
	refuses := func(name string) {
		t.Helper()
		for _, other := range []string{"[::ffff:" + strings.Replace(name, ":", "]:", 1), strings.Replace(name, ":", ":0", 1)} {
			_, err := c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: other})
			if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "is called "+name) {
				t.Errorf("adding %s: %v", other, err)
			}
		}
	}
	refuses(c.Addresses[1])
	refuses(c.Addresses[joiner])
	for range 2 {
		must(c.Client.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[joiner]}))
	}
	c.Stop(2)
	refuses(c.Addresses[2])
}

func otherSpelling(address string) string { return strings.Replace(address, ":", ":0", 1) }

func TestAPeerMayBeGivenByAnotherAddressThanItAdvertises(t *testing.T) {
	t.Parallel()
	c := servertest.Plan(t, 3, server.Config{Shards: 1})
	for i, peer := range []int{1, 0, 0} {
		c.Configure(i, func(cfg *server.Config) { cfg.Peers = []string{c.Addresses[i], otherSpelling(c.Addresses[peer])} })
	}
	c.Run(0)
	c.Run(1)
	founders := c.Dial(c.Addresses[:2]...)
	servertest.Await(t, "the founding", func() bool {
		status, _ := founders.GetStatus(t.Context(), &api.GetStatusRequest{})
		return status.GetReady()
	})
	c.Run(2)
	must(founders.AddServer(t.Context(), &api.AddServerRequest{Address: c.Addresses[2]}))
	c.AwaitReady()

	for i := range 3 {
		c.Stop(i)
	}
	must(0, os.RemoveAll(c.Config(1).Dir))
	for i := range 3 {
		c.Run(i)
	}
	c.AwaitReady()
}
