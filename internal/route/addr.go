// Package route defines routes, compares them, and finds the zones in which they differ.
package route

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
)

// Addr is an IP address. Unlike netip.Addr it holds no pointer, so the collector skips large tables of them.
// IPv4 is stored in mapped form, which makes 192.0.2.1 and ::ffff:192.0.2.1 one address.
type Addr [16]byte

// Silent stands for a hop that did not answer.
var Silent Addr

// ASN is an autonomous system number. Zero means unknown.
type ASN uint32

var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// AddrOf converts ip, dropping any zone. The invalid address becomes Silent.
func AddrOf(ip netip.Addr) Addr { return ip.As16() }

// ParseAddr reads an IPv4 or IPv6 address.
func ParseAddr(s string) (Addr, error) {
	ip, err := netip.ParseAddr(s)
	if err != nil {
		return Silent, fmt.Errorf("%q is not an IP address", s)
	}
	return AddrOf(ip), nil
}

// IP returns the address with IPv4 unmapped.
func (a Addr) IP() netip.Addr { return netip.AddrFrom16(a).Unmap() }

// Answers reports whether a is an address rather than Silent.
func (a Addr) Answers() bool { return a != Addr{} }

// Local reports whether a may be a different router at each vantage point.
func (a Addr) Local() bool {
	ip := a.IP()
	return ip.IsPrivate() || ip.IsLinkLocalUnicast() || ip.IsLoopback() || sharedSpace.Contains(ip)
}

// placeholders are what routers answer from for want of an address: IPv4's dummy 192.0.0.8 (RFC 7600) with the translators' and
// anycast addresses around it, also as NAT64 shows them, 6to4's relays, IPv6's dummies (RFC 9780), and what older Linux used.
var placeholders = []netip.Prefix{
	netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("64:ff9b::192.0.0.0/120"), netip.MustParsePrefix("192.88.99.1/32"),
	netip.MustParsePrefix("100::/63"), netip.MustParsePrefix("0.0.0.0/32"),
}

// Placeholder reports whether any router may answer from a, so that two such hops need not be one router.
func (a Addr) Placeholder() bool {
	ip := a.IP()
	return slices.ContainsFunc(placeholders, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// Compare orders addresses by their bytes.
func (a Addr) Compare(b Addr) int { return bytes.Compare(a[:], b[:]) }

// String writes Silent as traceroute does.
func (a Addr) String() string {
	if !a.Answers() {
		return "*"
	}
	return a.IP().String()
}

// MarshalBinary uses 0 bytes for Silent, 4 for IPv4 and 16 for IPv6.
func (a Addr) MarshalBinary() ([]byte, error) {
	if !a.Answers() {
		return []byte{}, nil
	}
	return a.IP().AsSlice(), nil
}

// UnmarshalBinary reverses MarshalBinary.
func (a *Addr) UnmarshalBinary(b []byte) error {
	ip, ok := netip.AddrFromSlice(b)
	if !ok && len(b) > 0 {
		return fmt.Errorf("an address cannot be %d bytes long", len(b))
	}
	*a = AddrOf(ip)
	return nil
}
