package bench

import (
	"context"
	"net/http/httptest"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const closedAt route.Time = 1_000_000

// busyServer has an undone event, whose paths come after an empty page.
type busyServer struct {
	api.UnimplementedChangewatchHandler
	paths []*api.Path
}

func (busyServer) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{Event: &api.Event{Status: api.EventStatus_EVENT_STATUS_UNDONE, ClosedAt: wire.Stamp(closedAt)}}, nil
}

func (s busyServer) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	if req.GetPageToken() == "" {
		return &api.ListPathsResponse{NextPageToken: "more"}, nil
	}
	return &api.ListPathsResponse{Paths: s.paths}, nil
}

func TestAnUndoExcusesATraceOnlyIfSomePageHasThePath(t *testing.T) {
	for want, paths := range map[route.Time][]*api.Path{0: nil, closedAt: {{VantagePoint: "ams", Destination: "203.0.113.1"}}} {
		_, handler := api.NewChangewatchHandler(busyServer{paths: paths})
		server := httptest.NewServer(handler)
		defer server.Close()
		c, err := client.New([]string{server.Listener.Addr().String()}, client.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		got, err := undoneAt(t.Context(), c, &api.PathKey{VantagePoint: "ams", Destination: "203.0.113.1"}, probe.Errand{Asker: probe.Undo, ID: 1, Round: 1})
		if got != want || err != nil {
			t.Errorf("with %d paths it was undone at %v, not %v: %v", len(paths), got, want, err)
		}
	}
}
