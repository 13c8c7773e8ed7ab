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
		web := httpServer(t.Context(), Config{Log: slog.New(slog.DiscardHandler)}, newLimits().guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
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
			return frozen{near, time.Now().Add(time.Second), time.Now().Add(stallTimeout - time.Second)}, nil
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

func TestAStalledClientLosesItsSlotAndAQuietStreamDoesNot(t *testing.T) {
	const quietFor = 10 * stallTimeout
	for name, c := range map[string]struct {
		body  string
		reads bool
		ends  time.Duration
	}{
		"stops sending": {"1", true, stallTimeout},
		"stops reading": {"12", false, quietFor + stallTimeout},
		"waits":         {"12", true, quietFor},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, ended := time.Now(), make(chan time.Duration, 1)
			handler := newLimits().guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer func() { ended <- time.Since(began) }()
				if _, err := io.ReadAll(r.Body); err != nil {
					return
				}
				select {
				case <-time.After(quietFor):
					_, _ = w.Write(make([]byte, 1<<20))
				case <-r.Context().Done():
				}
			}))
			near, far := net.Pipe()
			defer near.Close()
			listener := make(oneConn, 1)
			listener <- far
			close(listener)
			go func() { _ = http.Serve(listener, handler) }()
			fmt.Fprintf(near, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n%s", api.ChangewatchWatchEventsProcedure, c.body)
			if c.reads {
				go func() { _, _ = io.Copy(io.Discard, near) }()
			}
			if took := <-ended; took != c.ends {
				t.Errorf("a client that %s was served for %v, want %v", name, took, c.ends)
			}
		})
	}
}
