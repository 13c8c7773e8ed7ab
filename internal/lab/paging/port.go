package paging

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// port is a prober's packet.Conn to the network. Only the prober's loop uses it.
type port struct {
	*network
	site int
	// elapsed is the time into the story, and is negative before that.
	elapsed func() time.Duration
	inbox   [][]byte
}

func (p *port) Send(data []byte) error {
	sent, _ := packet.ParseProbe(data)
	dest := sent.Dest.IP().As4()
	way, ttl := p.way(p.site, p.Customers[dest[2]], int(dest[3])-1, p.elapsed()), int(sent.TTL)
	reply := packet.Reply{Kind: packet.Expired, From: way.Hops[min(ttl, len(way.Hops))-1]}
	switch {
	case ttl < len(way.Hops):
	case way.Stop == route.Reached:
		reply.Kind = packet.Arrived
	case way.Stop == route.Unreachable:
		reply.Kind, reply.Code = packet.Unreachable, way.Code
	case ttl > len(way.Hops):
		return nil
	}
	p.inbox = append(p.inbox, packet.AppendReply(nil, data, reply))
	return nil
}

func (p *port) Receive() (data []byte, age time.Duration) {
	if len(p.inbox) > 0 {
		data, p.inbox = p.inbox[0], p.inbox[1:]
	}
	return data, 0
}

func (*port) Held() int                            { return 0 }
func (*port) Stalled(route.Addr) bool              { return false }
func (*port) Holds(route.Addr) error               { return nil }
func (*port) Follow(s packet.Source) packet.Source { return s }
func (*port) Close() error                         { return nil }
