package client_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

func TestAServerThatDropsUnknownFieldsIsRefusedBeforeAnythingIsDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := &fake{name: "a", release: "0.3.0"}
		c := cluster(t, old)
		_, write := c.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true, VantagePointLabels: map[string]string{"site": "old"}})
		_, read := c.GetRoute(t.Context(), &api.GetRouteRequest{})
		var stream error
		for _, stream = range c.Paths(t.Context(), &api.ListPathsRequest{}) {
			break
		}
		for _, err := range []error{write, read, stream} {
			if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(fmt.Sprint(err), "a:1 runs a release from before 0.4.0") {
				t.Errorf("a call ended with %v", err)
			}
		}
		if old.writes.Load() > 0 {
			t.Error("the write was sent")
		}
	})
}

func TestAServerThatDoesNotSayThatItIsStrictIsTriedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		last := &fake{name: "a", release: "0.5.0"}
		c := cluster(t, last)
		for range 3 {
			if _, err := c.GetRoute(t.Context(), &api.GetRouteRequest{}); err != nil {
				t.Fatal(err)
			}
		}
		if n := last.requests.Load(); n != 4 {
			t.Errorf("three reads took %d requests", n)
		}
	})
}
