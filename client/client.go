// Package client calls a Changewatch cluster from Go.
//
// A Client has every method of the public API. It turns to another server when one refuses, is gone or is slow,
// and it never returns an answer that took more than MaxAge to arrive. Its iterators resume streams by themselves.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/link"
)

// MaxAge is how old an answer may be and still count as current.
const MaxAge = 10 * time.Second

// Options are optional.
type Options struct {
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// Token is sent as a bearer token.
	Token string
	// Dial replaces the system's network.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client is safe for concurrent use.
type Client struct {
	api.ChangewatchClient
	pool *pool
}

// New returns a client of the servers, each given as host:port. It prefers the first.
func New(servers []string, opts Options) (*Client, error) {
	if len(servers) == 0 {
		return nil, errors.New("no server is named")
	}
	for _, s := range servers {
		if _, _, err := net.SplitHostPort(s); err != nil {
			return nil, fmt.Errorf("server %q is not of the form host:port", s)
		}
	}
	p := &pool{net: link.New(opts.TLS, opts.Dial), servers: servers, token: opts.Token}
	// Compression would cost a server more than the answer does.
	rpc := api.NewChangewatchClient(p, p.net.URL(servers[0], ""), connect.WithAcceptCompression("gzip", nil, nil), connect.WithInterceptors(markReads))
	return &Client{ChangewatchClient: rpc, pool: p}, nil
}

// Close closes idle connections.
func (c *Client) Close() { c.pool.net.CloseIdleConnections() }
