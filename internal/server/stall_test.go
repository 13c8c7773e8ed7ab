package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/api"
)

func TestTheOldestWatcherOverHTTP1GivesWayToANewStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan string, 2*maxStreams)
		handler := newLimits().guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if <-r.Context().Done(); errors.Is(context.Cause(r.Context()), errDisplaced) {
				ended <- r.Host
			}
		}))
		open := func(name, procedure string, version int) (served bool) {
			r, over := httptest.NewRequestWithContext(t.Context(), http.MethodPost, procedure, nil), make(chan struct{}, 1)
			r.Host, r.ProtoMajor = name, version
			go func() {
				handler.ServeHTTP(httptest.NewRecorder(), r)
				over <- struct{}{}
			}()
			synctest.Wait()
			return len(over) == 0
		}
		open("listing", api.ChangewatchStreamPathsProcedure, 1)
		open("pinged", api.ChangewatchWatchEventsProcedure, 2)
		open("follower", api.ChangewatchFollowMembershipProcedure, 1)
		for n := range maxStreams - 3 {
			open(fmt.Sprint("watcher", n), api.ChangewatchWatchEventsProcedure, 1)
		}
		if open("early", api.ChangewatchWatchEventsProcedure, 1) {
			t.Error("a stream gave way at once")
		}
		time.Sleep(stallTimeout)
		if !open("a", api.ChangewatchWatchEventsProcedure, 1) || !open("b", api.ChangewatchStreamPathsProcedure, 2) {
			t.Fatal("a new stream was refused")
		}
		if got := []string{<-ended, <-ended}; !slices.Equal(got, []string{"follower", "watcher0"}) || len(ended) > 0 {
			t.Errorf("it ended %v and %d more", got, len(ended))
		}
	})
}

func TestAStalledRequestIsDroppedWhateverItAsksFor(t *testing.T) {
	const quietFor = 10 * stallTimeout
	for _, c := range []struct {
		path, body string
		ends       time.Duration
	}{{"/reads", "1", stallTimeout}, {"/ignores", "1", stallTimeout}, {"/reads", "12", quietFor}} {
		synctest.Test(t, func(t *testing.T) {
			web := httpServer(t.Context(), Config{Log: slog.New(slog.DiscardHandler)}, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/ignores" {
					return
				}
				if _, err := io.ReadAll(r.Body); err == nil {
					_, _ = r.Body.Read(make([]byte, 1))
					select {
					case <-time.After(quietFor):
					case <-r.Context().Done():
					}
				}
			}))
			defer web.Close()
			near, far := net.Pipe()
			defer near.Close()
			listener := make(oneConn, 1)
			listener <- far
			close(listener)
			go func() { _ = web.Serve(listener) }()
			began := time.Now()
			_ = near.SetDeadline(began.Add(2 * quietFor))
			fmt.Fprintf(near, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n%s", c.path, c.body)
			_, _ = near.Read(make([]byte, 1<<10))
			if took := time.Since(began); took != c.ends {
				t.Errorf("%s with the body %q ended after %v, want %v", c.path, c.body, took, c.ends)
			}
			_ = near.Close()
			time.Sleep(time.Minute) // net/http lingers over a connection that it has dropped
		})
	}
}
