package server_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// tap keeps all that servers send each other.
type tap struct {
	mu   sync.Mutex
	sent map[net.Conn][]byte
}

type tapped struct {
	net.Conn
	tap *tap
}

func (c tapped) Write(p []byte) (int, error) {
	c.tap.mu.Lock()
	c.tap.sent[c.Conn] = append(c.tap.sent[c.Conn], p...)
	c.tap.mu.Unlock()
	return c.Conn.Write(p)
}

func (t *tap) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return tapped{conn, t}, nil
}

// writes returns the writes that have been passed on to a leader.
func (t *tap) writes() (copies []*http.Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, sent := range t.sent {
		for in := bufio.NewReader(bytes.NewReader(sent)); ; {
			req, err := http.ReadRequest(in)
			if err != nil || req.ProtoMajor != 1 {
				break
			}
			body, err := io.ReadAll(req.Body)
			if err == nil && strings.HasPrefix(req.URL.Path, server.PeerPath+"Commit") {
				again := must(http.NewRequest(req.Method, "http://"+req.Host+req.URL.Path, bytes.NewReader(body)))
				again.Header = req.Header
				copies = append(copies, again)
			}
		}
	}
	return copies
}

// TCP delivers what was sent before a cut once that heals, long after the write was made at another leader.
func TestALateCopyOfAWriteIsNotApplied(t *testing.T) {
	t.Parallel()
	wire := &tap{sent: map[net.Conn][]byte{}}
	c := servertest.Start(t, 3, server.Config{Shards: 1, Dial: wire.dial})
	ctx, routes := t.Context(), &api.ImportRequest{Records: []*api.Record{record("vp", time.Now().Add(-time.Hour), "192.0.2.1")}}
	must(c.Client.Import(ctx, routes))
	for _, address := range c.Addresses {
		cl := c.Dial(address)
		must(cl.SetPaused(ctx, &api.SetPausedRequest{}))
		must(cl.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{VantagePoints: []string{"vp"}, Remove: []string{"203.0.113.1"}}))
	}
	copies := wire.writes()
	if len(copies) == 0 {
		t.Fatal("no write was passed on")
	}
	must(c.Client.SetPaused(ctx, &api.SetPausedRequest{Paused: true}))
	routes.Records[0] = record("vp", time.Now().Add(-time.Minute), "192.0.2.2")
	must(c.Client.Import(ctx, routes))
	for _, req := range copies {
		res, err := http.DefaultClient.Do(req)
		must(0, err)
		if must(0, res.Body.Close()); res.StatusCode == http.StatusOK {
			t.Errorf("a second copy of %s was taken", req.URL.Path)
		}
	}
	must(c.Client.ListExclusions(ctx, &api.ListExclusionsRequest{}))
	if !must(c.Client.GetStatus(ctx, &api.GetStatusRequest{})).GetPaused() {
		t.Error("the cluster has resumed")
	}
	if _, err := c.Client.GetRoute(ctx, routeOf("vp")); err != nil {
		t.Errorf("the route is gone: %v", err)
	}
}
