package replica

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

type linkKey struct {
	to, via roster.ID
	lane    int
}

// link carries one lane's packets to one server, in the body of one long request.
// HTTP/2 takes turns between requests, so a group's large entries delay no other lane.
type link struct {
	node    *Node
	to      string
	way     *way
	kind    traffic
	packets chan *parcel
	// common says that it goes straight to its server, with all groups' packets.
	common bool
	// loaded is when it was last given a large packet.
	loaded time.Time
}

const (
	// sharedLane carries every group's small entries, which can then share a write.
	sharedLane = 1 + MaxShards + 1
	// A group keeps to its own lane for ownLaneFor after a packet of over largestShared bytes, so that none overtakes that.
	largestShared = 128 << 10
	ownLaneFor    = 5 * time.Second
)

func (n *Node) linkFor(p *core.Packet, via roster.ID) *link {
	own := linkKey{p.To, via, p.Lane}
	if p.EntryBytes() > largestShared {
		n.link(own).loaded = time.Now()
	}
	if l := n.links[own]; p.Lane == 0 || l != nil && time.Since(l.loaded) < ownLaneFor {
		return n.link(own)
	}
	return n.link(linkKey{p.To, via, sharedLane})
}

func (n *Node) link(key linkKey) *link {
	if n.links[key] == nil {
		l := &link{node: n, to: n.core.Name(key.to), way: straight, kind: min(traffic(key.lane), logTraffic), packets: make(chan *parcel, linkBacklog)}
		if key.via != 0 {
			l.way = n.way(l.to)
		}
		l.common = key.via == 0 && (key.lane == 0 || key.lane == sharedLane)
		n.links[key] = l
		n.workers.Go(l.run)
	}
	return n.links[key]
}

func (l *link) send(p *parcel) {
	select {
	case l.packets <- p:
	default:
	}
}

func (l *link) run() {
	var complained time.Time
	for life := l.node.life; ; {
		var first *parcel
		select {
		case first = <-l.packets:
		case <-life.Done():
			return
		}
		pulses := l.pulses()
		err := l.stream(first, pulses)
		if l.pulses() != pulses { // it ended so as to change its protocol
			continue
		}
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
	ctx  context.Context
	end  context.CancelFunc
	next *parcel
	// pulsed is what pulses said when the request began.
	pulsed bool
	ready  bytes.Buffer
	// said is the list of incarnations that was last sent. It is most of a packet, and is left out while it stays the same.
	said []store.Incarnation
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
	if f.next == nil && f.pulses() != f.pulsed {
		return io.EOF
	}
	if f.next == nil {
		select {
		case f.next = <-f.packets:
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
	}
	if f.kind == urgentTraffic {
		time.Sleep(time.Until(f.due)) // only now, or each write would cost a waking for nothing
		f.due = time.Now().Add(urgentEvery)
	}
	for f.next != nil && f.ready.Len() < linkBuffer {
		if err := writeParcel(&f.ready, f.abridged(*f.next)); err != nil {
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

func (f *feed) abridged(p parcel) *parcel {
	if p.Packet != nil {
		if packet := *p.Packet; slices.Equal(packet.Incarnations, f.said) {
			packet.Incarnations, p.Packet = nil, &packet
		} else {
			f.said = packet.Incarnations
		}
	}
	return &p
}

func (f *feed) Close() error {
	f.end()
	return nil
}

// stream sends packets until the request fails.
func (l *link) stream(first *parcel, pulsed bool) error {
	f := &feed{link: l, next: first, pulsed: pulsed}
	ctx, cancel := context.WithCancel(l.node.life)
	defer cancel()
	f.ctx, f.end = context.WithCancel(ctx)
	if pulsed {
		return l.streamWithPulse(ctx, f)
	}
	response, err := l.node.call(ctx, l.kind, l.way, l.to, http.MethodPost, packetsPath, f)
	if err != nil {
		return err
	}
	return response.Close()
}
