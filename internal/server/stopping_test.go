package server_test

import (
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// With one replica of each shard, the server that stays passes on calls to the one that stops.
func TestAStoppingServerLeavesItsCallersFreeToTryAnother(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Replicas: 1})
	c.Probe("ams", "fra", "lon")
	for range 3 {
		var begun, calling sync.WaitGroup
		for i := range 48 {
			begun.Add(1)
			calling.Go(func() {
				once := sync.OnceFunc(begun.Done)
				defer once()
				cl, req := api.NewChangewatchClient(http.DefaultClient, "http://"+c.Addresses[i%2]), &api.ListPathsRequest{Routes: true, PageSize: 20}
				var err error
				for ; err == nil || connect.CodeOf(err) == connect.CodeResourceExhausted; once() {
					var stream *connect.ServerStreamForClient[api.ListPathsResponse]
					if stream, err = cl.StreamPaths(t.Context(), req); err == nil {
						for stream.Receive() {
						}
						err = stream.Err()
						stream.Close()
					}
				}
				if connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable {
					t.Errorf("server %d ended a stream with %v", i%2, err)
				}
			})
		}
		begun.Wait()
		c.Stop(0)
		calling.Wait()
		c.Run(0)
		c.AwaitReady()
	}
}
