package wanted

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// A server that was paused finds a request in its socket, and behind it the news that the caller has given up.
// It acts on the one before it reads the other, unless it asks the kernel.

var errHungUp = fmt.Errorf("the caller has hung up: %w", context.Canceled)

// Listener returns l with connections whose callers can be checked. The http.Server needs ConnContext and Handler too.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if tcp, ok := c.(*net.TCPConn); ok {
		return &conn{TCPConn: tcp}, err
	}
	return c, err
}

// conn counts the bytes that were read, and those that the reader had dealt with when it came back for more.
type conn struct {
	*net.TCPConn
	read, handled atomic.Uint64
}

func (c *conn) Read(p []byte) (int, error) {
	c.handled.Store(c.read.Load())
	n, err := c.TCPConn.Read(p)
	c.read.Add(uint64(n))
	return n, err
}

type connKey struct{}

// ConnContext is for the http.Server's field of that name.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, c)
}

// Handler makes it a condition of each request that its caller has not given it up.
func Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := r.Context().Value(connKey{}).(*conn); ok {
			request, multiplexed := r.Context(), r.ProtoMajor > 1
			r = r.WithContext(While(request, func(ctx context.Context) error {
				if err := c.present(ctx, multiplexed); err != nil {
					return err
				}
				return request.Err()
			}))
		}
		next.ServeHTTP(w, r)
	})
}

// present fails if the connection was closed. In HTTP/2 a call is given up by a frame, so it also waits
// until the server has dealt with every frame that has arrived.
func (c *conn) present(ctx context.Context, multiplexed bool) error {
	arrived, open := stateOf(c.TCPConn)
	if !open {
		return errHungUp
	}
	for multiplexed && c.handled.Load() < arrived {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}
