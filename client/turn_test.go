package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

var errCut = errors.New("no route to host")

// failing gives a client of two servers. The first says that it has a quorum until its first call, and then does as it is told.
// If it is cut off, no new connection to it can be made.
func failing(t *testing.T, cutOff bool, then http.HandlerFunc) *client.Client {
	var failed atomic.Bool
	servers := map[string]*fake{"first:1": {}, "second:1": {}}
	for address, f := range servers {
		f.conns, f.closed = make(chan net.Conn), make(chan struct{})
		_, calls := api.NewChangewatchHandler(f)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			call := strings.Contains(r.URL.Path, "Changewatch")
			if address == "first:1" && (call || failed.Load()) {
				failed.Store(true)
				then(w, r)
			} else if call {
				calls.ServeHTTP(w, r)
			}
		})}
		go func() { _ = server.Serve(f) }()
		t.Cleanup(func() { server.Close(); f.Close() })
	}
	c, err := client.New([]string{"first:1", "second:1"}, client.Options{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		if cutOff && address == "first:1" && failed.Load() {
			time.Sleep(3 * time.Second)
			return nil, errCut
		}
		near, far := net.Pipe()
		select {
		case servers[address].conns <- far:
			return near, nil
		case <-servers[address].closed:
			return nil, net.ErrClosed
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestAListingOutlivesAServerThatStopsBeforeItsFirstPage(t *testing.T) {
	for name, stop := range map[string]http.HandlerFunc{
		"dies": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"stops": func(w http.ResponseWriter, r *http.Request) {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, errors.New("stopping")))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			if err := calls["stream"](t.Context(), failing(t, false, stop)); err != nil {
				t.Errorf("when the first server %s: %v", name, err)
			}
		})
	}
}

func TestAWriteLeavesAServerThatFreezesWithIt(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			thaw, began := make(chan struct{}), time.Now()
			err := calls["write"](t.Context(), failing(t, cutOff, func(http.ResponseWriter, *http.Request) { <-thaw }))
			if took := time.Since(began); err != nil || took > client.MaxAge {
				t.Errorf("cut off: %v; after %v: %v", cutOff, took, err)
			}
			close(thaw)
			time.Sleep(time.Minute) // for the last dial to fail
		})
	}
}
