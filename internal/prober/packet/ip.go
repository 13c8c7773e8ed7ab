package packet

import (
	"encoding/binary"
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

var be = binary.BigEndian

// IP protocol numbers.
const (
	protoICMP4 = 1
	protoTCP   = 6
	protoUDP   = 17
	protoICMP6 = 58
)

const (
	header4Size = 20
	header6Size = 40
	// quoteSize is how much of a transport header every ICMP error must quote. ICMP and UDP headers are as long.
	quoteSize = 8
	tcpSize   = 20

	dontFragment = 0x40

	flagSYN, flagRST, flagACK = 0x02, 0x04, 0x10
)

// family holds the numbers that differ between ICMP and ICMPv6.
type family struct {
	icmp                                  uint8
	echo, echoReply, expired, unreachable uint8
	portCode                              uint8
	// lengthAt and lengthUnit locate the length of the quote in an error with extensions (RFC 4884).
	lengthAt, lengthUnit int
}

var (
	family4 = family{icmp: protoICMP4, echo: 8, echoReply: 0, expired: 11, unreachable: 3, portCode: 3, lengthAt: 5, lengthUnit: 4}
	family6 = family{icmp: protoICMP6, echo: 128, echoReply: 129, expired: 3, unreachable: 1, portCode: 4, lengthAt: 4, lengthUnit: 8}
)

func familyOf(a route.Addr) *family {
	if is4(a) {
		return &family4
	}
	return &family6
}

// header is an IPv4 or IPv6 header.
type header struct {
	src, dst   route.Addr
	proto, ttl uint8
	id         uint16 // IPv4 only
	label      uint32 // IPv6 only
	// whole forbids an IPv4 router to fragment the packet.
	whole bool
}

// parseIP splits a packet. It trusts no length field, since quotes are cut short and some routers mangle them.
func parseIP(b []byte) (h header, payload []byte, ok bool) {
	switch {
	case len(b) >= header4Size && b[0]>>4 == 4:
		size, laterFragment := int(b[0]&0xf)*4, be.Uint16(b[6:])&0x1fff != 0
		if size < header4Size || size > len(b) || laterFragment {
			return h, nil, false
		}
		return header{src: addr4(b[12:]), dst: addr4(b[16:]), proto: b[9], ttl: b[8], id: be.Uint16(b[4:])}, b[size:], true
	case len(b) >= header6Size && b[0]>>4 == 6:
		h = header{src: route.Addr(b[8:]), dst: route.Addr(b[24:]), proto: b[6], ttl: b[7], label: be.Uint32(b) & 0xfffff}
		// A 6PE router has no IPv6 address, and answers from its IPv4 one in mapped form (RFC 4798).
		return h, b[header6Size:], !is4(h.dst)
	}
	return h, nil, false
}

func addr4(b []byte) route.Addr { return route.AddrOf(netip.AddrFrom4([4]byte(b))) }

// append writes the header of a packet with size bytes of payload.
func (h header) append(b []byte, size int) []byte {
	if !is4(h.dst) {
		b = be.AppendUint32(b, 6<<28|h.label&0xfffff)
		b = be.AppendUint16(b, uint16(size))
		return append(append(append(b, h.proto, h.ttl), h.src[:]...), h.dst[:]...)
	}
	start := len(b)
	b = be.AppendUint16(append(b, 0x45, 0), uint16(header4Size+size))
	b = be.AppendUint16(b, h.id)
	b = append(append(append(b, 0, 0, h.ttl, h.proto, 0, 0), h.src[12:]...), h.dst[12:]...)
	if h.whole {
		b[start+6] = dontFragment
	}
	be.PutUint16(b[start+10:], checksum(sum(b[start:])))
	return b
}

// wrap fills in the checksum of segment, which must be zero, and appends the whole packet.
func (h header) wrap(b, segment []byte) []byte {
	total := sum(segment)
	if h.proto != protoICMP4 {
		// The 0xffff of a mapped address adds nothing to a ones' complement sum.
		total += sum(h.src[:]) + sum(h.dst[:]) + uint32(h.proto) + uint32(len(segment))
	}
	check, at := checksum(total), 2
	switch h.proto {
	case protoTCP:
		at = 16
	case protoUDP:
		if at = 6; check == 0 {
			check = 0xffff // zero would mean that there is none
		}
	}
	be.PutUint16(segment[at:], check)
	return append(h.append(b, len(segment)), segment...)
}

func sum(b []byte) (total uint32) {
	for ; len(b) >= 2; b = b[2:] {
		total += uint32(be.Uint16(b))
	}
	if len(b) == 1 {
		total += uint32(b[0]) << 8
	}
	return total
}

func checksum(total uint32) uint16 {
	for total > 0xffff {
		total = total>>16 + total&0xffff
	}
	return ^uint16(total)
}
