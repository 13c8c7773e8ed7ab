// Package link is how Changewatch's processes call a server: the one place where connections are made,
// and the calls that are not part of the public API.
package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// syncBuffer lets most of a prober's calls leave in one write.
const syncBuffer = 16 << 10

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Net makes HTTP requests to servers.
type Net struct {
	*http.Client
	scheme string
	seen   seen
	// clients holds one for each URL that a Method has called.
	clients sync.Map
	// Way, if set, returns what to put before a path where a server's own address will not do.
	// Its context ends when calls under way will get no answer.
	Way func(server string) (relay string, open context.Context)
	// Calling, if set, is told of each Method that is called.
	Calling func(method string)
}

// ClockHeader holds the caller's wall clock, in Unix milliseconds. It is the servers' second opinion of the time.
const ClockHeader = "Changewatch-Clock"

// New returns a Net that uses TLS unless config is nil, and the system's network unless dial is set.
func New(config *tls.Config, dial DialFunc) *Net {
	if dial == nil {
		dial = dialSystem
	}
	t := &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 512, IdleConnTimeout: time.Minute, DisableCompression: true}
	if config == nil {
		return &Net{scheme: "http://", Client: &http.Client{Transport: t}}
	}
	// In HTTP/1 each call under way needs a connection, and one that is given up loses it. With TLS, a busy client
	// then spends its time on handshakes, gives up more calls, and never recovers.
	t.TLSClientConfig, t.TLSHandshakeTimeout = config.Clone(), 5*time.Second
	syncs := &http.Transport{DialContext: dial, IdleConnTimeout: time.Minute, DisableCompression: true, WriteBufferSize: syncBuffer}
	syncs.TLSClientConfig, syncs.TLSHandshakeTimeout = config.Clone(), t.TLSHandshakeTimeout
	syncs.TLSClientConfig.NextProtos = nil
	t.ForceAttemptHTTP2, t.MaxConnsPerHost = true, 32
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 3 * time.Second} // ends one that a partition left hanging
	return &Net{scheme: "https://", Client: &http.Client{Transport: &transports{calls: t, syncs: syncs}}}
}

// dialSystem makes a connection that drops what it has not sent when it is closed. Otherwise the kernel would deliver
// a write that was given up once a cut link heals, and only then the news that its caller has gone.
func dialSystem(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 3 * time.Second}).DialContext(ctx, network, address)
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // it fails only if the connection has
	}
	return conn, err
}

// transports keeps Sync in HTTP/1, which costs both ends far less. A prober makes one at a time, and seldom gives it up.
type transports struct {
	calls, syncs *http.Transport
	// shortcuts holds those of each server.
	shortcuts sync.Map
}

func (t *transports) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Path == string(Sync) {
		return t.syncs.RoundTrip(req)
	}
	if isShort(req) {
		s, known := t.shortcuts.Load(req.URL.Host)
		if !known {
			s, _ = t.shortcuts.LoadOrStore(req.URL.Host, &shortcuts{server: req.URL.Host, dialer: t.syncs})
		}
		return s.(*shortcuts).roundTrip(req, t.calls)
	}
	if req.Body != nil && (req.ContentLength <= 0 || req.ContentLength > frameSize) && req.Body != http.NoBody {
		req = req.WithContext(req.Context()) // a copy, which may be changed
		req.Body = framed{req.Body}
	}
	return t.calls.RoundTrip(req)
}

// frameSize takes a quarter of a second on the slowest link that is served. A server acknowledges only whole frames, so a longer one
// would pass for silence, and the ping that follows would wait behind the upload until the connection is given up.
const frameSize = 16 << 10

// framed makes frames of that size, since the transport makes one of each read.
type framed struct{ io.ReadCloser }

func (f framed) Read(b []byte) (int, error) { return f.ReadCloser.Read(b[:min(len(b), frameSize)]) }

func (t *transports) CloseIdleConnections() {
	for _, s := range t.shortcuts.Range {
		s.(*shortcuts).rest()
	}
	t.calls.CloseIdleConnections()
	t.syncs.CloseIdleConnections()
}

// Do makes a request. It names the mistake of speaking plain HTTP to a server that has a key.
func (n *Net) Do(req *http.Request) (*http.Response, error) {
	req.Header.Set(ClockHeader, strconv.FormatInt(time.Now().UnixMilli(), 10))
	n.seen.tell(req)
	res, err := n.Client.Do(req)
	if err == nil {
		n.seen.learn(res)
	}
	// Go's TLS listener answers so, and nothing else here speaks HTTP/1.0.
	if err == nil && res.StatusCode == http.StatusBadRequest && res.Proto == "HTTP/1.0" {
		_ = res.Body.Close()
		return nil, connect.NewError(connect.CodeUnauthenticated,
			fmt.Errorf("%s needs TLS and credentials: a client's token, or a prober's join token", req.URL.Host))
	}
	if heard, ok := req.Context().Value(progressKey{}).(func()); ok && err == nil {
		res.Body = progressing{res.Body, heard}
	}
	return res, err
}

type progressKey struct{}

// OnProgress has heard called whenever more of the reply to a call has come.
func OnProgress(ctx context.Context, heard func()) context.Context {
	return context.WithValue(ctx, progressKey{}, heard)
}

type progressing struct {
	io.ReadCloser
	heard func()
}

func (p progressing) Read(b []byte) (int, error) {
	const piece = 4 << 10 // a read of a chunked body returns only once it is full
	n, err := p.ReadCloser.Read(b[:min(len(b), piece)])
	if n > 0 {
		p.heard()
	}
	return n, err
}

// URL returns the address of a path at a server, which is given as host:port.
func (n *Net) URL(server, path string) string { return n.scheme + server + path }

// QuorumPath answers a GET with 200 if the server is in touch with a quorum, and with 503 if not.
const QuorumPath = "/quorumz"

// StrictHeader, in an answer, says that the server refuses a request with a field that it does not know.
const StrictHeader = "Changewatch-Strict"
