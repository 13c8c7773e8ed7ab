// Package enrol gets a prober its certificate, and keeps it renewed.
package enrol

import (
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/server/link"
)

// The calls that certify a prober. Join needs a join token, and Renew the last certificate.
const (
	Join  link.Method[Request, Reply]  = "/prober/v1/Join"
	Renew link.Method[struct{}, Reply] = "/prober/v1/Renew"
)

// Request asks for a first certificate.
type Request struct {
	VP route.VP `cbor:"1,keyasint"`
	// PublicKey is in PKIX form.
	PublicKey []byte `cbor:"2,keyasint"`
}

// Reply holds what auth.Key.ProberChain returned.
type Reply struct {
	Chain [][]byte `cbor:"1,keyasint"`
}

const (
	// renewEvery is counted from the prober's start, so renewal does not depend on its knowing the date.
	renewEvery  = 24 * time.Hour
	retryAfter  = 2 * time.Second
	callTimeout = 10 * time.Second
	// nextKey ends the name of the file in which a key waits that is to replace a certified one.
	nextKey = ".new"
)

// Config says who enrols, and where.
type Config struct {
	VP route.VP
	// File holds the prober's key and certificate.
	File string
	// JoinToken is needed only while File holds no certificate that the cluster accepts.
	JoinToken string
	Servers   []string
	// Members are asked after those. It may be nil.
	Members *link.Members
	Dial    link.DialFunc
	Log     *slog.Logger
}

// Identity is a prober's standing with its cluster.
type Identity struct {
	Config
	// Net makes calls with the latest certificate. It is plain HTTP if the cluster is on loopback and has no key.
	Net *link.Net

	pin  auth.Pin
	cert atomic.Pointer[tls.Certificate]
	// connections is under Net, and is replaced with the certificate, since a connection keeps the one it began with.
	connections atomic.Pointer[link.Net]
}

// Open returns once the prober has a certificate. If it has one already, the cluster need not be up.
func Open(ctx context.Context, cfg Config) (*Identity, error) {
	id := &Identity{Config: cfg}
	stored, err := load(cfg.File)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if stored.chain == nil && cfg.JoinToken == "" {
		if server, ok := auth.Remote(cfg.Servers...); ok {
			return nil, fmt.Errorf("%s is beyond loopback, and this prober is not enrolled: make a token with "+
				"`changewatch tokens create NAME --role join`, and pass it in --join-token-file or CHANGEWATCH_JOIN_TOKEN", server)
		}
		id.Net = link.New(nil, cfg.Dial)
		return id, nil
	}
	foreign, err := id.choosePin(stored)
	if err != nil {
		return nil, err
	}
	id.Net = link.New(id.pin.TLS(), cfg.Dial)
	id.Net.Transport = id
	switch {
	case stored.chain == nil:
		return id, id.joinWithKeyIn(ctx, cfg.File)
	case foreign: // the token may be the mistake, so the certificate stays until there is another
		return id, id.joinWithKeyIn(ctx, cfg.File+nextKey)
	}
	return id, id.use(stored)
}

// choosePin goes by the token if there is one, and reports whether the certificate is of another cluster.
func (id *Identity) choosePin(stored credentials) (foreign bool, err error) {
	if stored.chain != nil {
		if id.pin, err = auth.PinOfChain(stored.chain); err != nil {
			return false, fmt.Errorf("%s: %w", id.File, err)
		}
	}
	if id.JoinToken == "" {
		return false, nil
	}
	own := id.pin
	id.pin, err = auth.PinOf(id.JoinToken)
	return stored.chain != nil && id.pin != own, err
}

func (id *Identity) use(c credentials) error {
	leaf, err := x509.ParseCertificate(c.chain[0])
	if err != nil {
		return fmt.Errorf("%s: %w", id.File, err)
	}
	if vp := auth.ProberOf(leaf); vp != id.VP {
		return fmt.Errorf("%s is the identity of vantage point %q, not of %q", id.File, vp, id.VP)
	}
	cert, config := &tls.Certificate{Certificate: c.chain, PrivateKey: c.key, Leaf: leaf}, id.pin.TLS()
	config.Certificates = []tls.Certificate{*cert}
	id.cert.Store(cert)
	if old := id.connections.Swap(link.New(config, id.Dial)); old != nil {
		old.CloseIdleConnections()
	}
	return nil
}

// RoundTrip implements http.RoundTripper.
func (id *Identity) RoundTrip(r *http.Request) (*http.Response, error) {
	return id.connections.Load().Transport.RoundTrip(r)
}

// CloseIdleConnections serves http.Client's method of that name.
func (id *Identity) CloseIdleConnections() { id.connections.Load().CloseIdleConnections() }

// joinWithKeyIn saves a first key beforehand, so that a crash does not leave the name taken by a key that nobody has.
func (id *Identity) joinWithKeyIn(ctx context.Context, file string) error {
	first, err := load(file)
	if errors.Is(err, fs.ErrNotExist) {
		first.key = auth.NewPrivateKey()
		err = save(file, first)
	}
	if err == nil {
		err = id.join(ctx, first.key)
	}
	if err != nil || file == id.File {
		return err
	}
	return os.Remove(file)
}

func (id *Identity) join(ctx context.Context, key *ecdsa.PrivateKey) error {
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return err
	}
	net := link.New(id.pin.TLS(), id.Dial)
	defer net.CloseIdleConnections()
	net.Transport = bearer{net.Transport, id.JoinToken}
	reply, err := persist(ctx, id, net, Join, &Request{VP: id.VP, PublicKey: public})
	if err != nil {
		return fmt.Errorf("enrolling: %w", err)
	}
	id.JoinToken = ""
	id.Log.Info("enrolled", "identity", id.File)
	return id.adopt(credentials{key, reply.Chain})
}

func (id *Identity) adopt(c credentials) error {
	if _, err := auth.PinOfChain(c.chain); err != nil {
		return err
	}
	return errors.Join(id.use(c), save(id.File, c))
}

// Keep renews the certificate now and each day, until ctx ends. If the cluster no longer accepts it,
// the prober enrols anew, provided that it was started with a token.
func (id *Identity) Keep(ctx context.Context) {
	for id.cert.Load() != nil {
		wait := renewEvery
		if err := id.renew(ctx); err != nil && ctx.Err() == nil {
			id.Log.Error("cannot renew the certificate", "error", err, "expires", id.cert.Load().Leaf.NotAfter)
			wait = time.Minute
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

func (id *Identity) renew(ctx context.Context) error {
	reply, err := persist(ctx, id, id.Net, Renew, &struct{}{})
	if connect.CodeOf(err) == connect.CodeUnauthenticated && id.JoinToken != "" {
		return id.joinWithKeyIn(ctx, id.File+nextKey)
	}
	if err != nil {
		return err
	}
	// The token is spent, lest a prober that was replaced take its name back.
	id.JoinToken = ""
	return id.adopt(credentials{id.cert.Load().PrivateKey.(*ecdsa.PrivateKey), reply.Chain})
}

// persist asks the servers in turn, until one gives an answer that the others would give too.
func persist[Req any](ctx context.Context, id *Identity, net *link.Net, method link.Method[Req, Reply], req *Req) (*Reply, error) {
	for {
		var failures error
		for _, server := range id.Members.After(id.Servers) {
			call, cancel := context.WithTimeout(ctx, callTimeout)
			reply, err := method.Call(call, net, server, req)
			cancel()
			switch connect.CodeOf(err) {
			case connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeInvalidArgument:
				return nil, err
			}
			if err == nil {
				return reply, nil
			}
			failures = errors.Join(failures, fmt.Errorf("%s: %w", server, err))
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(retryAfter):
			id.Log.Warn("waiting for a server to sign a certificate", "error", failures)
		}
	}
}

// bearer adds a token to requests.
type bearer struct {
	next  http.RoundTripper
	token string
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.token)
	return b.next.RoundTrip(r)
}
