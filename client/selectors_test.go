package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

// Like a server of 0.2.0, this one refuses what it does not know only in JSON.
func TestLabelsAreRefusedByAServerThatWouldIgnoreThem(t *testing.T) {
	old := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "application/proto"); r.Method == http.MethodPost && r.Header.Get("Content-Type") == "application/json" {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeInvalidArgument, nil))
		}
	}))
	old.Config.Protocols = new(http.Protocols)
	old.Config.Protocols.SetHTTP1(true)
	old.Config.Protocols.SetUnencryptedHTTP2(true)
	old.Start()
	defer old.Close()
	c, err := client.New([]string{old.Listener.Addr().String()}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	labels := map[string]string{"site": "old"}
	_, errList := c.ListVantagePoints(t.Context(), &api.ListVantagePointsRequest{Labels: labels})
	_, errPause := c.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true, VantagePointLabels: labels})
	if connect.CodeOf(errList) != connect.CodeInvalidArgument || connect.CodeOf(errPause) != connect.CodeInvalidArgument {
		t.Error("got", errList, "and", errPause)
	}
}
