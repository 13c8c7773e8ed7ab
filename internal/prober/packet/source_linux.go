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

// choice is how the source of one IP version is chosen: by dests, which had these sources when they were last all asked.
type choice struct {
	dests   []netip.Addr
	sources []route.Addr
	turn    int
}

// unchanged asks two of the destinations, in turn, since asking them all takes milliseconds.
// The second is one that had the current source, of which a multipath route leaves only some.
func (r *raw) unchanged(c *choice, current route.Addr) bool {
	c.turn++
	other := c.turn + len(c.dests)/2
	for n := 0; n < len(c.sources) && c.sources[other%len(c.sources)] != current; n++ {
		other++
	}
	same := func(i int) bool { return r.sourceTowards(c.dests[i%len(c.dests)]) == c.sources[i%len(c.dests)] }
	return c.sources != nil && same(c.turn) && same(other)
}

// usualSource returns the address that the host would use towards most destinations. Any one of them may be null-routed,
// or lie behind a VPN. The current one stays if there is none, or while it has a fair share, as behind a multipath route.
func (r *raw) usualSource(c *choice, current route.Addr) (usual route.Addr) {
	const fairShare = 4
	if !r.unchanged(c, current) {
		c.sources = nil
		for _, dest := range c.dests {
			c.sources = append(c.sources, r.sourceTowards(dest))
		}
	}
	votes := map[route.Addr]int{}
	for _, source := range c.sources {
		if source.IP().IsGlobalUnicast() {
			if votes[source]++; votes[source] > votes[usual] {
				usual = source
			}
		}
	}
	if fairShare*votes[current] >= votes[usual] {
		return current
	}
	return usual
}

// Follow is needed because a host that turns to its second uplink keeps the address of the first, to which no reply comes.
func (r *raw) Follow(source Source) Source {
	for i, c := range r.choices {
		current := [...]*route.Addr{&source.V4, &source.V6}[i]
		// An address that cannot be bound yet is tried again at the next call.
		if usual := r.usualSource(c, *current); usual != *current && r.use(usual) == nil {
			*current = usual
		}
	}
	return source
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
