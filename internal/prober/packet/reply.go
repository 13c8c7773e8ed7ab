package packet

import "changewatch.dev/changewatch/internal/route"

// Damaged reports whether an IP packet holds an ICMP message whose checksum is wrong. Linux checks that of ICMPv6 itself,
// but gives IPv4's to raw sockets first. TCP's cannot be checked, since a virtual device may leave it unfinished.
func Damaged(b []byte) bool {
	h, message, ok := parseIP(b)
	return ok && h.proto == protoICMP4 && checksum(sum(message)) != 0
}

// Stamp helps to tell who wrote a reply, whatever address it bears.
type Stamp struct {
	// TTL is what the reply had left, and Reset says that it is a TCP reset.
	TTL   uint8
	Reset bool
}

// StampOf reads that of an IP packet.
func StampOf(b []byte) Stamp {
	const flagsAt, reset = 13, 0x04
	h, segment, ok := parseIP(b)
	if !ok || h.ttl == 0 {
		return Stamp{}
	}
	return Stamp{TTL: h.ttl, Reset: h.proto == protoTCP && len(segment) >= tcpSize && segment[flagsAt]&reset != 0}
}

// Parse reads an IP packet. It reports false if that is no reply to a probe of this flow.
// It ignores the quoted source address, source port and checksum, which NAT rewrites.
func (f Flow) Parse(b []byte) (Reply, bool) {
	h, segment, ok := parseIP(b)
	if !ok || len(segment) < quoteSize || !h.src.Answers() {
		return Reply{}, false
	}
	arrived := Reply{Dest: h.src, From: h.src, Kind: Arrived}
	switch fam := familyOf(h.dst); {
	case h.proto == protoTCP && len(segment) >= tcpSize:
		arrived.ID, ok = idOfTag(be.Uint32(segment[8:]) - 1)
		return arrived, ok && (be.Uint16(segment) == f.syns().DestPort && be.Uint16(segment[2:]) == f.syns().SourcePort || f.isGuestPort(be.Uint16(segment[2:])))
	case h.proto != fam.icmp:
	case segment[0] == fam.echoReply:
		arrived.ID = ID(be.Uint16(segment[6:]))
		if len(segment) >= digestAt+digestSize && be.Uint16(segment[digestAt:]) != digestOf(h.src) {
			arrived.Dest, arrived.digest = route.Silent, be.Uint16(segment[digestAt:])
		}
		return arrived, be.Uint16(segment[4:]) == f.pings().SourcePort || f.isGuestPort(be.Uint16(segment[4:]))
	case segment[0] == fam.expired && segment[1] == 0, segment[0] == fam.unreachable, fam.tooBig(segment):
		return f.parseError(h, segment)
	}
	return Reply{}, false
}

// tooBig reports whether a message is IPv6's Packet Too Big. IPv4 says that with a code of "unreachable".
func (f *family) tooBig(icmp []byte) bool { return f.icmp == protoICMP6 && icmp[0] == typeTooBig }

const typeTooBig = 2

func (f Flow) parseError(h header, icmp []byte) (Reply, bool) {
	fam, body := familyOf(h.dst), icmp[quoteSize:]
	sent, ok := ParseProbe(body)
	own := sent.Flow.Protocol == f.Protocol && sent.Flow.DestPort == f.DestPort
	knock := sent.Flow.Protocol == TCP && sent.Flow.SourcePort == f.syns().SourcePort && icmp[0] == fam.expired
	// A NAT that has left its own source in the quote has left its own port too.
	guest := f.isGuestPort(sent.Flow.SourcePort) || sent.Source != h.dst
	if !ok || !guest && (!own && !knock || f.isAnyGuestPort(sent.Flow.SourcePort)) {
		return Reply{}, false
	}
	if own && !guest && f.Protocol == ICMP && sent.Flow.SourcePort != f.SourcePort && !tagged(body) {
		return Reply{}, false // another program's ping
	}
	r := Reply{ID: sent.ID, Dest: sent.Dest, From: h.src, Labels: labels(body, int(icmp[fam.lengthAt])*fam.lengthUnit)}
	switch {
	case icmp[0] == fam.expired:
		r.Kind = Expired
	case fam.tooBig(icmp):
		r.Kind, r.Code, r.Labels = Unreachable, route.TooBig, nil
	case sent.Flow.Protocol == UDP && icmp[1] == fam.portCode:
		r.Kind = Arrived
	default:
		r.Kind, r.Code = Unreachable, icmp[1]
	}
	return r, true
}

// tagged reports whether a quoted echo request repeats its sequence number as ours do.
func tagged(quote []byte) bool {
	h, echo, _ := parseIP(quote)
	seq := be.Uint16(echo[6:])
	return is4(h.dst) && h.id == seq || len(echo) >= quoteSize+2 && be.Uint16(echo[quoteSize:]) == ^seq
}

// The layout of ICMP extensions (RFC 4884) and of the MPLS object (RFC 4950).
const (
	// paddedQuote is where the extensions begin if the quote is no longer.
	paddedQuote      = 128
	extensionVersion = 2
	mplsStack        = 0x0101 // class and type
	wordSize         = 4
)

// labels finds the MPLS stack after a quote. Routers that predate RFC 4884 declare no length, and some declare
// the length before padding, so the extension's own checksum decides where it is.
func labels(body []byte, declared int) []uint32 {
	for _, at := range [...]int{max(declared, paddedQuote), paddedQuote, declared} {
		if at < header4Size || at+wordSize > len(body) {
			continue
		}
		ext := body[at:]
		if ext[0]>>4 == extensionVersion && (be.Uint16(ext[2:]) == 0 || checksum(sum(ext)) == 0) {
			return findStack(ext[wordSize:])
		}
	}
	return nil
}

func findStack(objects []byte) (stack []uint32) {
	for len(objects) >= wordSize {
		size := int(be.Uint16(objects))
		if size < wordSize || size > len(objects) {
			return nil
		}
		if be.Uint16(objects[2:]) == mplsStack {
			for e := objects[wordSize:size]; len(e) >= wordSize; e = e[wordSize:] {
				stack = append(stack, be.Uint32(e)>>12)
			}
			return stack
		}
		objects = objects[size:]
	}
	return nil
}
