package packet

import (
	"hash/crc32"

	"changewatch.dev/changewatch/internal/route"
)

// Append appends p as a whole IP packet. The source must have an address For it.
func (s Source) Append(b []byte, p Probe) []byte {
	switch shaped := s.Shaped(p.Shape).Flow; {
	case p.Syn:
		s.Flow = s.Flow.syns()
	case p.Ping && shaped != s.Flow:
		s.Flow = Flow{Protocol: ICMP, SourcePort: shaped.SourcePort, Label: shaped.Label}
	case p.Ping:
		s.Flow = s.Flow.pings()
	default:
		s.Flow = shaped
	}
	h := header{src: s.For(p.Dest), dst: p.Dest, ttl: p.TTL, id: uint16(p.ID), label: s.Flow.Label, whole: p.Shape != nil && p.Shape.Size != 0}
	var space [tcpSize]byte
	port := s.Flow.SourcePort + uint16(p.Variant)
	segment := be.AppendUint16(be.AppendUint16(space[:0], port), s.Flow.DestPort)
	switch s.Flow.Protocol {
	case ICMP:
		f := familyOf(p.Dest)
		h.proto = f.icmp
		segment = appendTag(be.AppendUint16(append(space[:0], f.echo, 0, 0, 0), port), p.ID)
		segment = appendDigest(segment, p.Dest)
		segment = append(segment, make([]byte, p.padding(len(segment)))...)
	case UDP:
		h.proto = protoUDP
		padding := p.padding(quoteSize + tagSize)
		segment = appendTag(append(be.AppendUint16(segment, uint16(quoteSize+tagSize+padding)), 0, 0), p.ID)
		segment = append(segment, make([]byte, padding)...)
	case TCP:
		h.proto = protoTCP
		segment = append(appendTag(segment, p.ID), 0, 0, 0, 0, tcpSize/4<<4, flagSYN, 0xff, 0xff, 0, 0, 0, 0)
	}
	return h.wrap(b, segment)
}

// A tag is an ID and its complement: the echo sequence number and payload, the UDP payload, or the TCP sequence number.
const tagSize = 4

func appendTag(b []byte, id ID) []byte {
	return be.AppendUint16(be.AppendUint16(b, uint16(id)), ^uint16(id))
}

// An echo reply quotes nothing, so the request carries a digest of its destination, for a host that answers from
// another address.
const digestAt, digestSize = quoteSize + 2, 4

func digestOf(dest route.Addr) uint16 {
	var digest uint32
	for _, b := range dest {
		digest = crc32.IEEETable[byte(digest)^b] ^ digest>>8
	}
	return uint16(digest)
}

// appendDigest adds a word that cancels the digest in the checksum, and with it the length that ICMPv6 counts.
func appendDigest(b []byte, dest route.Addr) []byte {
	digest := digestOf(dest)
	added := uint32(digest)
	if !is4(dest) {
		added += digestSize
	}
	return be.AppendUint16(be.AppendUint16(b, digest), checksum(added))
}

func idOfTag(tag uint32) (ID, bool) { return ID(tag >> 16), uint16(tag>>16) == ^uint16(tag) }

// Sent is a probe as the network sees it.
type Sent struct {
	Probe
	Source route.Addr
	Flow   Flow
}

// ParseProbe reads an echo request, UDP datagram or TCP segment from any tool, whole or as quoted in an error.
func ParseProbe(b []byte) (Sent, bool) {
	h, segment, ok := parseIP(b)
	if !ok || len(segment) < quoteSize || is4(h.src) != is4(h.dst) {
		return Sent{}, false
	}
	s := Sent{Probe: Probe{Dest: h.dst, TTL: h.ttl, ID: ID(h.id)}, Source: h.src}
	s.Flow = Flow{SourcePort: be.Uint16(segment), DestPort: be.Uint16(segment[2:]), Label: h.label}
	var tag []byte
	switch f := familyOf(h.dst); {
	case h.proto == f.icmp && segment[0] == f.echo:
		s.Flow.SourcePort, s.Flow.DestPort, s.ID = be.Uint16(segment[4:]), 0, ID(be.Uint16(segment[6:]))
	case h.proto == protoUDP:
		s.Flow.Protocol, tag = UDP, segment[quoteSize:]
	case h.proto == protoTCP:
		s.Flow.Protocol, tag = TCP, segment[4:]
	default:
		return Sent{}, false
	}
	// Firewalls may rewrite the IPv4 id or the TCP sequence number. The tag shows whether it is intact, so it goes first.
	if len(tag) >= tagSize {
		if id, ok := idOfTag(be.Uint32(tag)); ok {
			s.ID = id
		}
	}
	return s, true
}
