package gate_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/link"
)

// lateBody sends a request's body only after something else has happened.
type lateBody struct {
	io.Reader
	admitted  <-chan struct{}
	meanwhile func()
}

func (b lateBody) Read(p []byte) (int, error) {
	<-b.admitted
	b.meanwhile()
	return b.Reader.Read(p)
}

func TestACallThatBeganBeforeItsTokenWasRevokedGetsNothing(t *testing.T) {
	c, ctx := start(t, 1), t.Context()
	net := link.New(c.key.Pin().TLS(), nil)
	defer net.CloseIdleConnections()
	for i, call := range [][2]string{
		{api.ChangewatchSetPausedProcedure, `{"paused": true}`},
		{api.AccessCreateTokenProcedure, `{"name": "mallory", "role": "ROLE_ADMIN"}`},
		{api.ChangewatchListExclusionsProcedure, `{}`},
	} {
		name, admitted := fmt.Sprint("alice", i), make(chan struct{})
		// The server asks for the body once the gate has let the call in.
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got100Continue: func() { close(admitted) }})
		req := must(http.NewRequestWithContext(traced, http.MethodPost, net.URL(c.Addresses[0], call[0]), lateBody{
			strings.NewReader(call[1]), admitted, func() { must(c.Client.RevokeToken(ctx, &api.RevokeRequest{Name: name})) },
		}))
		req.Header = http.Header{
			"Authorization": {"Bearer " + c.token(name, api.Role_ROLE_ADMIN)}, "Content-Type": {"application/json"}, "Expect": {"100-continue"},
		}
		res, err := net.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		if must(0, res.Body.Close()); res.StatusCode == http.StatusOK {
			t.Errorf("%s was answered", call[0])
		}
	}
	if must(c.Client.GetStatus(ctx, &api.GetStatusRequest{})).GetPaused() {
		t.Error("it has paused the cluster")
	}
	c.refused(only(c.Client.RevokeToken(ctx, &api.RevokeRequest{Name: "mallory"})), connect.CodeNotFound, "mallory")
}

func TestABackupEndsWithItsToken(t *testing.T) {
	c, ctx := start(t, 1), t.Context()
	// Several chunks, of which the server can send only a little ahead of its reader.
	req := &api.UpdateDestinationsRequest{}
	for i := range 10_000 {
		labels := map[string]string{}
		for key := range 8 {
			labels[fmt.Sprint("k", key)] = rand.Text() + rand.Text() + rand.Text()
		}
		req.Add = append(req.Add, &api.Destination{Address: fmt.Sprintf("2001:db8::%x", i+1), Labels: labels})
	}
	must(c.Client.UpdateDestinations(ctx, req))
	transport := &http.Transport{TLSClientConfig: c.key.Pin().TLS(), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	defer transport.CloseIdleConnections()
	call, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set("Authorization", "Bearer "+c.token("alice", api.Role_ROLE_ADMIN))
	stream := must(api.NewChangewatchClient(&http.Client{Transport: transport}, "https://"+c.Addresses[0]).Backup(call, &api.BackupRequest{}))
	defer stream.Close()
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	must(c.Client.RevokeToken(ctx, &api.RevokeRequest{Name: "alice"}))
	for stream.Receive() {
	}
	c.refused(stream.Err(), connect.CodeUnauthenticated, "revoked")
}
