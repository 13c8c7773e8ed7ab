package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/server/link"
)

func TestWatchPrintsAClosedEventAgainOnlyIfItsCountChanged(t *testing.T) {
	var out strings.Builder
	shown := map[uint64]string{}
	for _, paths := range []uint32{5, 5, 6, 6} {
		e := &api.Event{Id: 1, Status: api.EventStatus_EVENT_STATUS_UNDONE, Tally: &api.Tally{Reported: paths}}
		if err := new(watchCmd).print(&out, &api.WatchEventsResponse{Events: []*api.Event{e}}, shown); err != nil {
			t.Fatal(err)
		}
	}
	if text := out.String(); strings.Count(text, "undone: 5 paths") != 1 || strings.Count(text, "undone: 6 paths") != 1 {
		t.Errorf("it printed:\n%s", text)
	}
}

func TestWatchTellsOfVerificationOnlyAtHalfAndAll(t *testing.T) {
	var out strings.Builder
	shown := map[uint64]string{}
	for i := range uint32(102) {
		// It opens a moment before any path is counted.
		tally := &api.Tally{Reported: 100 * min(i, 1), States: map[string]uint32{"changed": max(i, 1) - 1}}
		e := &api.Event{Id: 1, Status: api.EventStatus_EVENT_STATUS_OPEN, Tally: tally}
		if err := new(watchCmd).print(&out, &api.WatchEventsResponse{Events: []*api.Event{e}}, shown); err != nil {
			t.Fatal(err)
		}
	}
	if !regexp.MustCompile(`^.*100 paths.* 0% verified\n.* 50% verified\n.* 100% verified\n$`).MatchString(out.String()) {
		t.Errorf("it printed:\n%s", &out)
	}
}

// restored gives out a cursor, and then refuses it.
type restored struct {
	api.UnimplementedChangewatchHandler
}

func (restored) WatchEvents(_ context.Context, req *api.WatchEventsRequest, stream *connect.ServerStream[api.WatchEventsResponse]) error {
	if req.GetCursor() != "" {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("the cursor is from another cluster"))
	}
	return stream.Send(&api.WatchEventsResponse{Cursor: "old", AsOf: timestamppb.Now()})
}

func clientOf(t *testing.T, mock api.ChangewatchHandler) *client.Client {
	mux := http.NewServeMux()
	mux.Handle(api.NewChangewatchHandler(mock))
	if access, ok := mock.(api.AccessHandler); ok {
		mux.Handle(api.NewAccessHandler(access))
	}
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(link.StrictHeader, "1")
		mux.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	cl, err := client.New([]string{server.Listener.Addr().String()}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cl.Close() })
	return cl
}

func TestWatchEndsWhenItsCursorIsRefused(t *testing.T) {
	cl := clientOf(t, restored{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := (&watchCmd{remote: remote{api: cl}}).Run(ctx); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("it ended with %v", err)
	}
}
