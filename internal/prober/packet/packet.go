// Package packet builds Paris-style probes, reads the replies, and carries both
// through raw sockets or through a UDP tunnel to a simulated network.
//
// Everything that a load balancer hashes is the same in all probes of a path, checksums included.
// A probe's ID travels beside its own complement, so the two cancel in the checksum, and in fields that NAT leaves alone.
package packet

import (
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// ID tells a probe from the others in flight. It wraps, so a reply must match in destination too.
// Zero is never used: the kernel would replace it in the IPv4 header.
type ID uint16

// Probe is one packet to send.
type Probe struct {
	Dest route.Addr
	TTL  uint8
	ID   ID
	// Variant is added to the source port, to find where other flows go. It is zero on the path's own.
	Variant uint8
	// Ping sends an echo request in place of a datagram or a SYN. Only the destination's reply to it is read.
	Ping bool
	// Syn sends a TCP SYN in place of either. A refusal of it is not read.
	Syn bool
	// Shape is nil for the prober's own.
	Shape *probe.Shape
}

// Kind is what a reply says.
type Kind uint8

// The kinds of reply.
const (
	// Expired comes from the router at which the TTL ran out.
	Expired Kind = iota
	// Arrived comes from the destination, which accepted the probe. It may use another of its addresses.
	Arrived
	// Unreachable comes from whoever refused the probe; Reply.Code says why.
	Unreachable
)

// Reply is the answer to one probe.
type Reply struct {
	// ID and Dest are the probe's. An echo reply from another address has only the digest of Dest.
	ID     ID
	Dest   route.Addr
	digest uint16
	From   route.Addr
	Kind   Kind
	// Code is the ICMP or ICMPv6 code of an Unreachable reply.
	Code uint8
	// Labels is the quoted MPLS label stack, top first.
	Labels []uint32
	// Stamp is not set by Parse.
	Stamp Stamp
}

// Concerns reports whether the probe that r answers went to dest.
func (r Reply) Concerns(dest route.Addr) bool {
	return r.Dest == dest || !r.Dest.Answers() && r.digest == digestOf(dest)
}

// Protocol is what probes look like. Schedulers name it too, and they must not import sockets.
type Protocol = probe.Protocol

// The protocols.
const (
	ICMP = probe.ICMP
	UDP  = probe.UDP
	TCP  = probe.TCP
)

// Flow is what a load balancer may hash besides the two addresses.
type Flow struct {
	Protocol Protocol
	// SourcePort is the echo identifier for ICMP, which has no DestPort.
	SourcePort, DestPort uint16
	// Label is the IPv6 flow label.
	Label uint32
}

// sourcePort lies above Linux's ephemeral ports, so no connection of the host's can have it.
const sourcePort = 61435

// DefaultFlow returns the flow of all paths unless an operator sets another. Paths differ by their addresses alone.
func DefaultFlow(p Protocol) Flow {
	return Flow{Protocol: p, SourcePort: sourcePort, DestPort: p.UsualPort()}
}

// Default reports whether f is the default flow of its protocol.
func (f Flow) Default() bool { return f == DefaultFlow(f.Protocol) }

// pings returns the flow of f's echo requests. Those of other protocols have an identifier that no ICMP prober on the host takes for its own.
func (f Flow) pings() Flow {
	if f.Protocol == ICMP {
		return f
	}
	return Flow{Protocol: ICMP, SourcePort: f.DestPort, Label: f.Label}
}

// syns returns the flow of f's TCP probes. Those of other protocols have a port that no TCP prober on the host takes for its own.
func (f Flow) syns() Flow {
	if f.Protocol == TCP {
		return f
	}
	return Flow{Protocol: TCP, SourcePort: f.SourcePort - 1 - uint16(f.Protocol), DestPort: DefaultFlow(TCP).DestPort, Label: f.Label}
}

// Source is the sending end of a vantage point's paths.
type Source struct {
	// V4 or V6 is route.Silent if the vantage point has no such address.
	V4, V6 route.Addr
	Flow   Flow
}

// For returns the address that probes to dest come from, or route.Silent.
func (s Source) For(dest route.Addr) route.Addr {
	if is4(dest) {
		return s.V4
	}
	return s.V6
}

// Translated reports whether probes to dest must cross a NAT that may change their ports: they have ports,
// and their source means nothing on the Internet.
func (s Source) Translated(dest route.Addr) bool {
	from := s.For(dest)
	return s.Flow.Protocol != ICMP && (from.Local() || slices.ContainsFunc(unrouted, func(p netip.Prefix) bool { return p.Contains(from.IP()) }))
}

// unrouted are the ranges for translators, documentation and benchmarks (RFC 6890).
var unrouted = []netip.Prefix{
	netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("203.0.113.0/24"), netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("2001:db8::/32"),
}

func is4(a route.Addr) bool { return a.IP().Is4() }
