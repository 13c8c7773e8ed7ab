package packet

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"changewatch.dev/changewatch/internal/route"
)

// spread4 returns an address in each /8 of unicast space.
func spread4() (all []netip.Addr) {
	for first := range byte(224) {
		all = append(all, netip.AddrFrom4([4]byte{first, 19, 1, 1}))
	}
	return all
}

// spread6 returns an address in each /10 of global unicast space.
func spread6() (all []netip.Addr) {
	for i := range byte(128) {
		all = append(all, netip.AddrFrom16([16]byte{0x20 + i/4, i%4<<6 | 1, 0x0d, 0xb8, 15: 1}))
	}
	return all
}

// usualSource returns the address that the host would use towards most of dests. Any one of them may be null-routed,
// or lie behind a VPN.
func (r *raw) usualSource(dests []netip.Addr) (usual route.Addr) {
	votes := map[route.Addr]int{}
	for _, dest := range dests {
		if source := r.sourceTowards(dest); source.IP().IsGlobalUnicast() {
			if votes[source]++; votes[source] > votes[usual] {
				usual = source
			}
		}
	}
	return usual
}

// sourceTowards asks the kernel which address it would use. Connecting a UDP socket sends nothing.
func (r *raw) sourceTowards(dest netip.Addr) route.Addr {
	domain, sa := sockaddr(dest, 9)
	s, err := r.socket(domain, unix.SOCK_DGRAM, 0)
	if err != nil {
		return route.Silent
	}
	defer func() { _ = s.Close() }()
	if dest.Is6() { // a temporary address would soon expire, and the next would take other branches
		const preferPublic = 0x0002                                                               // IPV6_PREFER_SRC_PUBLIC
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_ADDR_PREFERENCES, preferPublic) // every kernel that Go runs on has it
	}
	if unix.Connect(s.fd, sa) != nil {
		return route.Silent
	}
	local, _ := unix.Getsockname(s.fd)
	return addrOf(local)
}

func addrOf(sa unix.Sockaddr) route.Addr {
	switch sa := sa.(type) {
	case *unix.SockaddrInet4:
		return addr4(sa.Addr[:])
	case *unix.SockaddrInet6:
		return sa.Addr
	}
	return route.Silent
}
