package limit

import (
	"fmt"
	"io"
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

func TestAStalledClientLosesItsSlotAndAQuietStreamDoesNot(t *testing.T) {
	const quietFor = 10 * StallTimeout
	for name, c := range map[string]struct {
		body  string
		reads bool
		ends  time.Duration
	}{
		"stops sending": {"1", true, StallTimeout},
		"stops reading": {"12", false, quietFor + StallTimeout},
		"waits":         {"12", true, quietFor},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, ended := time.Now(), make(chan time.Duration, 1)
			handler := New().Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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
