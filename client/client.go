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
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/link"
)

// MaxAge is how old an answer may be and still count as current.
const MaxAge = 10 * time.Second

// Options are optional.
type Options struct {
	// Token is needed by a cluster that has a key, as any beyond loopback does. It tells the client how to
	// know the cluster's servers, and is sent only to them, over TLS.
	Token string
	// TLS replaces that check of the server, as is needed behind a proxy that has a certificate of its own.
	TLS *tls.Config
	// Memory is a directory in which to keep how large the cluster is. A later process then knows a server that was rolled back
	// to before the cluster grew, as this one does.
	Memory string
	// Dial replaces the system's network.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client is safe for concurrent use.
type Client struct {
	api.ChangewatchClient
	api.AccessClient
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
	if opts.TLS == nil && opts.Token != "" {
		pin, err := auth.PinOf(opts.Token)
		if err != nil {
			return nil, err
		}
		opts.TLS = pin.TLS()
	}
	network := link.New(opts.TLS, opts.Dial)
	if opts.Memory != "" {
		network.Remember(opts.Memory, servers)
	}
	return over(newPool(network, servers, opts.Token)), nil
}

func over(p *pool) *Client {
	// Compression would cost a server more than the answer does.
	url, options := p.net.URL(p.servers[0], ""), connect.WithClientOptions(connect.WithAcceptCompression("gzip", nil, nil), connect.WithInterceptors(markReads, alike{}))
	return &Client{api.NewChangewatchClient(p, url, options), api.NewAccessClient(p, url, options, connect.WithProtoJSON()), p}
}

// Close closes idle connections.
func (c *Client) Close() { c.pool.net.CloseIdleConnections() }
