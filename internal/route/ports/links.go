package ports

import (
	"net/netip"
	"slices"
	"sort"

	"changewatch.dev/changewatch/internal/route"
)

// mates returns the other host address in an address's subnet of two, and in that of four. The latter may be Silent.
func mates(addr route.Addr) (pair, quad route.Addr) {
	pair = addr
	pair[15] ^= 1
	if host := addr[15] & 3; host == 1 || host == 2 {
		quad = addr
		quad[15] ^= 3
	}
	return pair, quad
}

// FarEnds returns the addresses that the other end of a point-to-point link would have, in a subnet of two or four.
func FarEnds(addr route.Addr) []route.Addr {
	pair, quad := mates(addr)
	if quad.Answers() {
		return []route.Addr{pair, quad}
	}
	return []route.Addr{pair}
}

// hostBits returns those of an address's subnet, if its prefix length was given.
func (inv Inventory) hostBits(addr route.Addr) (n int, given bool) {
	bits, given := inv.Bits[addr]
	return addr.IP().BitLen() - bits, given
}

// Shared reports whether a port is on a subnet for many routers, such as an exchange's. In IPv6 the size does not tell.
func (inv Inventory) Shared(addr route.Addr) bool {
	n, given := inv.hostBits(addr)
	return given && n > 3 && addr.IP().Is4()
}

// Across returns the addresses that may be at the other end of a port's link. They are guesses unless the prefix length settles it.
func (inv Inventory) Across(addr route.Addr) (far []route.Addr, settled bool) {
	pair, quad := mates(addr)
	switch n, given := inv.hostBits(addr); {
	case given && n == 0:
		return nil, true
	case given && n == 1:
		return []route.Addr{pair}, true
	case given && n == 2 && quad.Answers():
		return []route.Addr{quad}, true
	case inv.Shared(addr):
		return nil, false
	}
	far = FarEnds(addr)
	// A subnet of four has no port at its first or last address.
	if beyond, _ := mates(quad); inv.Listed(pair) || quad.Answers() && inv.Listed(beyond) {
		far = far[:1]
	}
	return slices.DeleteFunc(far, func(o route.Addr) bool { return inv.OneRouter(addr, o) }), false
}

// Exit returns the listed port by which probes leave for a hop. The hop before it may be Silent.
func (inv Inventory) Exit(before, hop route.Addr) (route.Addr, bool) {
	exits := slices.DeleteFunc(FarEnds(hop), func(port route.Addr) bool {
		if !inv.Listed(port) || inv.Listed(before) && !inv.OneRouter(before, port) {
			return true
		}
		far, _ := inv.Across(port)
		return !slices.Contains(far, hop)
	})
	if len(exits) != 1 {
		return route.Silent, false
	}
	return exits[0], true
}

// Facing reports whether two addresses are numbered so that they may be the ends of one link.
func (inv Inventory) Facing(a, b route.Addr) bool {
	bits, given := inv.Bits[a]
	if !given && a.IP().Is4() {
		far, _ := inv.Across(a)
		return slices.Contains(far, b)
	}
	if !given {
		bits = 64
	}
	return a != b && netip.PrefixFrom(a.IP(), bits).Contains(b.IP())
}

// EndsBetween returns the ends of the links between two routers' ports, each once.
func (inv Inventory) EndsBetween(ours, theirs []route.Addr) (ends []route.Addr) {
	own, other := slices.SortedFunc(slices.Values(ours), route.Addr.Compare), slices.SortedFunc(slices.Values(theirs), route.Addr.Compare)
	seen := map[netip.Prefix]bool{}
	for _, a := range ours {
		bits, given := inv.Bits[a]
		if !given {
			bits = 64
		}
		subnet := netip.PrefixFrom(a.IP(), bits).Masked()
		far := within(other, subnet)
		// A /64 in which one router has several ports has been cut up.
		if !given && (len(far) != 1 || len(within(own, subnet)) != 1) {
			far, _ = inv.Across(a)
			far, subnet = slices.DeleteFunc(far, func(b route.Addr) bool { return len(within(other, alone(b))) == 0 }), alone(a)
		}
		if !slices.ContainsFunc(far, func(b route.Addr) bool { return b != a }) {
			continue
		}
		if ends = append(ends, a); !seen[subnet] {
			seen[subnet], ends = true, append(ends, far...)
		}
	}
	listed := map[route.Addr]bool{}
	return slices.DeleteFunc(ends, func(a route.Addr) (again bool) {
		again, listed[a] = listed[a], true
		return again
	})
}

func alone(a route.Addr) netip.Prefix { return netip.PrefixFrom(a.IP(), a.IP().BitLen()) }

func within(sorted []route.Addr, subnet netip.Prefix) []route.Addr {
	if !subnet.IsValid() {
		return nil
	}
	first, _ := slices.BinarySearchFunc(sorted, route.AddrOf(subnet.Addr()), route.Addr.Compare)
	rest := sorted[first:]
	return rest[:sort.Search(len(rest), func(i int) bool { return !subnet.Contains(rest[i].IP()) })]
}

// Skips reports whether routers are missing from a step, since the link into its second hop comes from another than its first's.
func (inv Inventory) Skips(s route.Step) bool {
	if !inv.Listed(s.From) || !inv.Listed(s.To) {
		return false
	}
	far, settled := inv.Across(s.To)
	return settled && len(far) == 1 && inv.Listed(far[0]) && !inv.OneRouter(far[0], s.From)
}
