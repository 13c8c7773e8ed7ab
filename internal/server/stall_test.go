package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/limit"
)

// oneConn is a listener that hands out one connection.
type oneConn chan net.Conn

func (l oneConn) Accept() (net.Conn, error) {
	if c, ok := <-l; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}
func (oneConn) Close() error   { return nil }
func (oneConn) Addr() net.Addr { return &net.TCPAddr{} }

// frozen is the connection of a process that is stopped until a time.
type frozen struct {
	net.Conn
	from, until time.Time
}

func (f frozen) Read(p []byte) (int, error) {
	if time.Now().After(f.from) {
		time.Sleep(time.Until(f.until))
	}
	return f.Conn.Read(p)
}

func TestAnHTTP2ReaderMayPauseAsLongAsAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messages = 80
		web := httpServer(t.Context(), Config{Log: slog.New(slog.DiscardHandler)}, limit.New().Guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for range messages {
				_, _ = w.Write([]byte{'x'})
				w.(http.Flusher).Flush()
				time.Sleep(followEvery)
			}
		})))
		defer web.Close()
		near, far := net.Pipe()
		listener := make(oneConn, 1)
		listener <- far
		close(listener)
		go func() { _ = web.Serve(listener) }()
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) {
			return frozen{near, time.Now().Add(time.Second), time.Now().Add(limit.StallTimeout - time.Second)}, nil
		}}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		res, err := (&http.Client{Transport: transport}).Get("http://server" + api.ChangewatchWatchEventsProcedure)
		if err != nil {
			t.Fatal(err)
		}
		defer res.Body.Close()
		if got, err := io.ReadAll(res.Body); len(got) != messages || err != nil {
			t.Errorf("it got %d of %d messages: %v", len(got), messages, err)
		}
	})
}

func TestAStalledRequestIsDroppedWhateverItAsksFor(t *testing.T) {
	const quietFor = 10 * limit.StallTimeout
	for _, c := range []struct {
		path, body string
		ends       time.Duration
	}{{"/reads", "1", limit.StallTimeout}, {"/ignores", "1", limit.StallTimeout}, {"/reads", "12", quietFor}} {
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
