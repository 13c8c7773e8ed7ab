package server_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestASyncLeavesAPathThatWasImportedBeforeIt(t *testing.T) {
	c, path := servertest.Start(t, 1, server.Config{Shards: 1}), record("ams", time.Now().Add(-time.Hour), "192.0.2.1")
	must(c.Client.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{path}}))
	syncInTurn(t, c, path.GetDestination()+"/24", "198.18.1.0/24")
	if paths := pathsAt(t, c)["ams"]; paths != 2 {
		t.Error("the paths are", paths)
	}
}
