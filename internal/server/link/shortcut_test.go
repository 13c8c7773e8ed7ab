package link_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/link"
)

// busyCaller has made enough calls to have one connection in HTTP/1. Its server takes as long as a request's body says.
type busyCaller struct {
	*link.Net
	dials atomic.Int64
}

func withBusyCaller(t *testing.T, f func(*testing.T, *busyCaller)) {
	synctest.Test(t, func(t *testing.T) {
		key, listener, c := auth.NewKey(), make(accepting), &busyCaller{}
		web := &http.Server{
			TLSConfig: key.ServerTLS("server", func() *tls.Certificate { return nil }),
			Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				takes, _ := time.ParseDuration(string(body))
				select {
				case <-time.After(takes):
					_, _ = w.Write(body)
				case <-r.Context().Done():
				}
			}),
		}
		go func() { _ = web.ServeTLS(listener, "", "") }()
		c.Net = link.New(key.PeerTLS(), func(context.Context, string, string) (net.Conn, error) {
			c.dials.Add(1)
			caller, server := net.Pipe()
			listener <- server
			return caller, nil
		})
		defer time.Sleep(time.Minute) // closing a pipe in TLS waits for its other end
		defer web.Close()
		defer close(listener)
		for range 8 {
			c.expect(t, 2)
		}
		synctest.Wait()
		c.expect(t, 1)
		f(t, c)
	})
}

func (c *busyCaller) call(ctx context.Context, takes time.Duration) (protocol int, err error) {
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.URL("server:1", "/"), strings.NewReader(takes.String()))
	res, err := c.Do(req)
	if err != nil {
		return 0, err
	}
	defer res.Body.Close()
	if body, err := io.ReadAll(res.Body); err != nil || string(body) != takes.String() {
		return 0, errors.Join(err, errors.New("the answer is another call's"))
	}
	return res.ProtoMajor, nil
}

func (c *busyCaller) expect(t *testing.T, want int) {
	t.Helper()
	if got, err := c.call(t.Context(), time.Millisecond); got != want {
		t.Errorf("a call went in HTTP/%d, not %d: %v", got, want, err)
	}
}

func TestACallWaitsForNoShortcut(t *testing.T) {
	withBusyCaller(t, func(t *testing.T, c *busyCaller) {
		go func() { _, _ = c.call(t.Context(), 5*time.Second) }()
		synctest.Wait()
		c.expect(t, 2)
		time.Sleep(6 * time.Second)
		c.expect(t, 1)
		time.Sleep(3 * time.Second)
		c.expect(t, 2)
	})
}

func TestAnOutrunCallKeepsItsShortcut(t *testing.T) {
	withBusyCaller(t, func(t *testing.T, c *busyCaller) {
		ctx, stop := context.WithTimeoutCause(t.Context(), time.Millisecond, link.ErrOutrun)
		defer stop()
		_, _ = c.call(ctx, 100*time.Millisecond)
		if c.expect(t, 1); c.dials.Load() != 2 {
			t.Errorf("it made %d connections", c.dials.Load())
		}
	})
}

func TestACallThatIsGivenUpEndsAtOnceAndRestsTheShortcuts(t *testing.T) {
	withBusyCaller(t, func(t *testing.T, c *busyCaller) {
		ctx, stop := context.WithTimeout(t.Context(), time.Millisecond)
		defer stop()
		began := time.Now()
		if _, err := c.call(ctx, time.Hour); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) > time.Millisecond {
			t.Errorf("it ended after %v with %v", time.Since(began), err)
		}
		for range 100 {
			c.expect(t, 2)
		}
		if c.dials.Load() != 2 {
			t.Errorf("it made %d connections", c.dials.Load())
		}
	})
}
