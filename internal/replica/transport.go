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
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

const (
	// Path is where the Handler must be mounted.
	Path = "/replica/"
	// FromHeader names the server that sent a request.
	FromHeader = "Changewatch-From"

	packetsPath  = Path + "v1/packets"
	snapshotPath = Path + "v1/snapshot"
	backupPath   = Path + "v1/backup"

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

// Handler serves the other servers. It believes them, so the HTTP server must admit no one else to Path.
func (n *Node) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+packetsPath, n.serve(n.receivePackets))
	mux.Handle("POST "+snapshotPath, n.serve(n.receiveSnapshot))
	mux.HandleFunc("GET "+backupPath+"/{group}", n.serveBackup)
	return mux
}

func (n *Node) serve(receive func(io.Reader) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		defer context.AfterFunc(n.life, func() { _ = r.Body.Close() })() // to end a read under way
		if err := receive(bufio.NewReaderSize(r.Body, linkBuffer)); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

func (n *Node) receivePackets(from io.Reader) error {
	for n.life.Err() == nil {
		packet, err := readPacket(from)
		if err != nil {
			return err
		}
		n.with(func(c *core.Node) { c.Receive(packet) })
	}
	return ErrStopped
}

func readPacket(r io.Reader) (*core.Packet, error) {
	frame, err := store.ReadFrame(r)
	if err != nil {
		return nil, err
	}
	packet := &core.Packet{}
	return packet, codec.Unmarshal(frame, packet)
}

func writePacket(w io.Writer, packet *core.Packet) error {
	frame, err := codec.Marshal(packet)
	if err != nil {
		return err
	}
	return store.WriteFrame(w, frame)
}

// call makes one request of another server, and returns the body of a good response.
func (n *Node) call(ctx context.Context, kind traffic, to, method, path string, body io.Reader) (io.ReadCloser, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	connecting := time.AfterFunc(connectLimit, func() { giveUp(errors.New("no connection could be made in time")) })
	defer connecting.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connecting.Stop() }})
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(n.Address(to), "/")+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(FromHeader, n.cfg.Name)
	response, err := n.transports[kind].RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		reason, err := io.ReadAll(io.LimitReader(response.Body, 1000))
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
	response, err := n.call(ctx, bulkTraffic, to, http.MethodPost, path, body)
	if err == nil {
		err = response.Close()
	}
	cancel()
	<-written
	return err
}

type linkKey struct {
	to   roster.ID
	lane int
}

// link carries one lane's packets to one server, in the body of one long request.
// HTTP/2 takes turns between requests, so a group's large entries delay no other lane.
type link struct {
	node    *Node
	to      string
	kind    traffic
	packets chan *core.Packet
}

func (n *Node) link(to roster.ID, lane int) *link {
	key := linkKey{to, lane}
	if n.links[key] == nil {
		n.links[key] = &link{node: n, to: n.core.Name(to), kind: min(traffic(lane), logTraffic), packets: make(chan *core.Packet, linkBacklog)}
		n.workers.Go(n.links[key].run)
	}
	return n.links[key]
}

func (l *link) send(p *core.Packet) {
	select {
	case l.packets <- p:
	default:
	}
}

func (l *link) run() {
	var complained time.Time
	for life := l.node.life; ; {
		var first *core.Packet
		select {
		case first = <-l.packets:
		case <-life.Done():
			return
		}
		err := l.stream(first)
		if l.kind == urgentTraffic && life.Err() == nil && time.Since(complained) > time.Minute {
			complained = time.Now()
			l.node.cfg.Log.Warn("cannot reach a server", "server", l.to, "error", err)
		}
		for len(l.packets) > 0 { // stale by now
			<-l.packets
		}
		time.Sleep(redialAfter)
	}
}

// feed is the body of a link's request. The request's own goroutine takes packets from it, which saves waking another.
type feed struct {
	*link
	ctx   context.Context
	end   context.CancelFunc
	next  *core.Packet
	ready bytes.Buffer
	// due is when the next packets may leave.
	due time.Time
}

func (f *feed) Read(p []byte) (int, error) {
	if f.ready.Len() == 0 {
		if err := f.fill(); err != nil {
			return 0, err
		}
	}
	return f.ready.Read(p)
}

// fill waits for a packet, and adds those that are waiting behind it.
func (f *feed) fill() error {
	if f.ready.Cap() > 8*linkBuffer {
		f.ready = bytes.Buffer{}
	}
	time.Sleep(time.Until(f.due))
	if f.next == nil {
		select {
		case f.next = <-f.packets:
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
	}
	if f.kind == urgentTraffic {
		f.due = time.Now().Add(urgentEvery)
	}
	for f.next != nil && f.ready.Len() < linkBuffer {
		if err := writePacket(&f.ready, f.next); err != nil {
			return err
		}
		select {
		case f.next = <-f.packets:
		default:
			f.next = nil
		}
	}
	return nil
}

func (f *feed) Close() error {
	f.end()
	return nil
}

// stream sends packets until the request fails.
func (l *link) stream(first *core.Packet) error {
	f := &feed{link: l, next: first}
	ctx, cancel := context.WithCancel(l.node.life)
	defer cancel()
	f.ctx, f.end = context.WithCancel(ctx)
	response, err := l.node.call(ctx, l.kind, l.to, http.MethodPost, packetsPath, f)
	if err != nil {
		return err
	}
	return response.Close()
}
