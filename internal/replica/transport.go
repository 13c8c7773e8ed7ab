package replica

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

const (
	// Protocol is the version of all that servers say to each other. Those of two versions exchange nothing,
	// so a change that can wait for a later LatestVersion leaves this alone.
	Protocol = "3"
	// Path is where the Handler must be mounted.
	Path = "/replica/v" + Protocol + "/"
	// OtherProtocol is part of every release's refusal of a request in another version.
	OtherProtocol = "of the protocol between servers"
	// FromHeader names the server that sent a request.
	FromHeader = "Changewatch-From"

	packetsPath  = Path + "packets"
	snapshotPath = Path + "snapshot"
	backupPath   = Path + "backup"
	relayPath    = Path + "relay"

	// linkBacklog is how many packets may wait for a link. More are lost, which Raft makes good.
	linkBacklog = 1024
	redialAfter = 50 * time.Millisecond
	linkBuffer  = 32 << 10
	// urgentEvery spaces the writes of small packets, so that a busy server's share them. A write costs far more than a packet.
	urgentEvery = 500 * time.Microsecond
	// connectLimit makes a dial start afresh. TCP's own retries grow so far apart
	// that they would notice the end of a long partition late.
	connectLimit = 2 * time.Second
)

// traffic is a kind of request. Each has its own connections, so that heartbeats never wait behind
// entries in a socket's buffer, nor entries behind a snapshot that its receiver is slow to store.
type traffic int

const (
	urgentTraffic traffic = iota
	logTraffic
	bulkTraffic
	callTraffic // other packages' requests, which come here only to be passed on
	traffics
)

// HTTP2 returns the settings for both the HTTP server and Config.Client. Pings end a connection
// that a partition has left hanging, and the windows fill a long link.
func HTTP2() *http.HTTP2Config {
	return &http.HTTP2Config{
		SendPingTimeout: time.Second, PingTimeout: 3 * time.Second, MaxConcurrentStreams: 4096,
		MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 2 << 20,
	}
}

// clone also copies the list of protocols, which Clone leaves shared and each transport's first request appends to.
func clone(t *http.Transport) *http.Transport {
	if t = t.Clone(); t.TLSClientConfig != nil {
		t.TLSClientConfig.NextProtos = slices.Clone(t.TLSClientConfig.NextProtos)
	}
	return t
}

// Handler serves the other servers. It believes them, so the HTTP server must admit no one else to Path.
func (n *Node) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+packetsPath, n.servePackets)
	mux.Handle("POST "+snapshotPath, n.serve(n.receiveSnapshot))
	mux.HandleFunc("POST "+backupPath+"/{group}", n.serveBackup)
	mux.HandleFunc(relayPath+"/{traffic}/{server}/{path...}", n.serveRelay)
	return mux
}

func (n *Node) serve(receive func(*bufio.Reader) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		defer context.AfterFunc(n.life, func() { _ = r.Body.Close() })() // to end a read under way
		if err := receive(bufio.NewReaderSize(r.Body, linkBuffer)); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

func (n *Node) dispatch(c *core.Node, packet *core.Packet) {
	p := &parcel{Packet: packet}
	if packet.Report != nil && n.cfg.Clock != nil {
		p.Wall, p.Reached, p.Callers = n.cfg.Clock.Wall(), n.cfg.Clock.Reached(), n.cfg.Clock.Callers()
	}
	n.linkFor(packet, n.way(c.Name(packet.To)).Via).send(p)
}

func (n *Node) receivePackets(from *bufio.Reader) error {
	var said []store.Incarnation
	for n.life.Err() == nil {
		p, err := n.readParcel(from)
		if err != nil {
			n.nudge()
			return err
		}
		if p.Packet != nil {
			if p.Packet.Incarnations != nil {
				said = p.Packet.Incarnations
			}
			p.Packet.Incarnations = said
		}
		if receive := func(c *core.Node) { n.receive(c, p) }; store.HasFrame(from) {
			n.inspect(receive) // the answers to those behind it can share its packet
		} else {
			n.with(receive)
		}
	}
	return ErrStopped
}

func (n *Node) receive(c *core.Node, p *parcel) {
	if p.Beacon != nil {
		n.reach.Hear(n.mono(), p.Beacon)
		return
	}
	if p.Wall != 0 && n.cfg.Clock != nil && c.Genesis() == nil && c.Roster().Has(p.Packet.From) { // this packet may end the wait to found
		n.cfg.Clock.Hear(p.Packet.From, p.Packet.To, p.Wall, nil)
	}
	c.Receive(p.Packet)
	if p.Wall != 0 && n.cfg.Clock != nil {
		if members := c.Roster().Staying(); slices.Contains(members, p.Packet.From) {
			if !c.Joined(p.Packet.Cluster) { // otherwise its report has brought the roster up to date
				members = nil
			} else {
				n.cfg.Clock.Witness(p.Reached)
				n.cfg.Clock.HearCallers(p.Packet.From, p.Callers)
			}
			n.cfg.Clock.Hear(p.Packet.From, p.Packet.To, p.Wall, members)
		}
	}
}

// call makes one request of another server, and returns the body of a good response.
func (n *Node) call(ctx context.Context, kind traffic, w *way, to, method, path string, body io.Reader) (io.ReadCloser, error) {
	if relay := w.prefix(to, kind); relay != "" {
		return n.request(ctx, n.relays[kind], relay, to, method, path, body)
	}
	return n.request(ctx, n.transports[kind], n.Address(to), to, method, path, body)
}

func (n *Node) request(ctx context.Context, transport *http.Transport, base, to, method, path string, body io.Reader) (io.ReadCloser, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	connecting := time.AfterFunc(connectLimit, func() { giveUp(errors.New("no connection could be made in time")) })
	defer connecting.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connecting.Stop() }})
	request, err := http.NewRequestWithContext(ctx, method, base+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(FromHeader, n.cfg.Name)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		reason, err := io.ReadAll(io.LimitReader(response.Body, 1000))
		if bytes.Contains(reason, []byte(OtherProtocol)) {
			n.inspect(func(c *core.Node) { c.OtherRelease(roster.IDOf(to)) })
		}
		return nil, errors.Join(fmt.Errorf("%s answered %s: %s", to, response.Status, bytes.TrimSpace(reason)), err, response.Body.Close())
	}
	return response.Body, nil
}

// post streams to another server what write writes.
func (n *Node) post(to, path string, write func(*bufio.Writer) error) error {
	ctx, cancel := context.WithCancel(n.life)
	defer cancel()
	body, pipe := io.Pipe()
	context.AfterFunc(ctx, func() { body.CloseWithError(ctx.Err()) })
	written := make(chan struct{})
	go func() {
		defer close(written)
		w := bufio.NewWriterSize(pipe, linkBuffer)
		pipe.CloseWithError(errors.Join(write(w), w.Flush()))
	}()
	response, err := n.call(ctx, bulkTraffic, n.way(to), to, http.MethodPost, path, body)
	if err == nil {
		err = response.Close()
	}
	cancel()
	<-written
	return err
}
