package replica

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// The two links that carry nearly all packets each have a connection of their own, in HTTP/1. HTTP/2 hands every packet through
// three goroutines, and answers it with a frame. HTTP/1 has no pings, so the receiver sends a pulse in their place.

const (
	pulseEvery = time.Second
	// pulseLimit ends a connection that a partition has left hanging.
	pulseLimit = 4 * time.Second
)

var errNoPulse = errors.New("the connection has fallen silent")

// pulses reports whether the link should be in HTTP/1. A server of release 0.4.0 sends no pulse, and must be heard to be refused.
func (l *link) pulses() bool { return l.common && l.node.Version() >= roster.ThirdVersion }

func inHTTP1(t *http.Transport) *http.Transport {
	t = clone(t)
	// Without keep-alives, a server that refuses a request does not first wait for its body to end.
	t.Protocols, t.TLSNextProto, t.DisableKeepAlives, t.WriteBufferSize = new(http.Protocols), nil, true, 2*linkBuffer
	t.Protocols.SetHTTP1(true)
	if t.TLSClientConfig != nil {
		t.TLSClientConfig.NextProtos = nil
	}
	return t
}

// streamWithPulse sends a body of packets until the request fails, or its receiver is not heard.
func (l *link) streamWithPulse(ctx context.Context, body io.ReadCloser) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	context.AfterFunc(ctx, func() { _ = body.Close() }) // which only ends a wait for packets
	silence := time.AfterFunc(pulseLimit, func() { giveUp(errNoPulse) })
	defer silence.Stop()
	pulse, err := l.node.request(ctx, l.node.plain, l.node.Address(l.to), l.to, http.MethodPost, packetsPath, body)
	if err != nil {
		return err
	}
	defer pulse.Close()
	for beat := make([]byte, 1); err == nil; _, err = pulse.Read(beat) {
		silence.Reset(pulseLimit)
	}
	return err
}

// servePackets takes a link in either protocol.
func (n *Node) servePackets(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	if r.ProtoMajor > 1 || control.EnableFullDuplex() != nil {
		n.serve(n.receivePackets)(w, r)
		return
	}
	ctx, cancel := context.WithCancel(n.life)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer func() { _ = control.SetReadDeadline(time.Unix(1, 0)) }() // to end a read under way, if there is still a connection
		for beats := time.Tick(pulseEvery); ; {
			if _, err := w.Write([]byte{0}); err != nil || control.Flush() != nil {
				return
			}
			select {
			case <-beats:
			case <-ctx.Done():
				return
			}
		}
	}()
	_ = n.receivePackets(bufio.NewReaderSize(r.Body, linkBuffer)) // the sender sees the pulse end
	cancel()
	<-ended
}
