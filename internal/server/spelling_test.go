package server_test

import (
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
