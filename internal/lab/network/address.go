package network

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Addresses come from ranges that the Internet does not route, so that a stray probe can bother no one:
// the reserved 240.0.0.0/4 without its last /8, and the documentation range 3fff::/20.
const (
	firstV4 = 240 << 24
	endV4   = 255 << 24
	firstV6 = 0x3fff << 48
	// v6Bits is the length of an AS's IPv6 prefix.
	v6Bits = 40
)

// host is a numbered interface. Its IPv6 address follows from it.
type host struct {
	v4    uint32
	owner asID
}

// addressSpace gives each AS one prefix of each family, and scatters the AS's addresses in it.
type addressSpace struct {
	seed   uint64
	blocks []block
}

type block struct {
	v4, taken uint32
	hostBits  int
	v6        uint64
}

func newAddressSpace(seed uint64, need []int) (*addressSpace, error) {
	s, d := &addressSpace{hash(seed, saltAddresses, 0, 0), make([]block, len(need))}, newDice(seed, saltAddresses, 1)
	for a, slot := range d.Perm(len(need)) {
		s.blocks[a] = block{hostBits: max(bits.Len(uint(4*need[a])), 8), v6: firstV6 | uint64(slot)<<(64-v6Bits)}
	}
	// Handing out the largest first keeps every prefix aligned.
	order := d.Perm(len(need))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(s.blocks[b].hostBits, s.blocks[a].hostBits) })
	next := uint64(firstV4)
	for _, a := range order {
		s.blocks[a].v4 = uint32(next)
		if next += 1 << s.blocks[a].hostBits; next > endV4 {
			return nil, errors.New("the network has too many routers and destinations for its address space")
		}
	}
	return s, nil
}

// take returns an unused address of an AS, by a keyed permutation of a counter.
func (s *addressSpace) take(a asID) host {
	b := &s.blocks[a]
	x, mask := b.taken, uint32(1)<<b.hostBits-1
	b.taken++
	for round := range uint64(4) {
		key := hash(s.seed, round, uint64(a), 0)
		x = (x*(uint32(key)|1) + uint32(key>>32)) & mask
		x ^= x >> (b.hostBits / 2)
	}
	return host{b.v4 + x, a}
}

func (s *addressSpace) addr(h host, v6 bool) (a route.Addr) {
	if v6 {
		// mix is a bijection, so these are as distinct as the IPv4 addresses, and tell nothing of them.
		id := mix(s.seed ^ uint64(h.v4))
		binary.BigEndian.PutUint64(a[:], s.blocks[h.owner].v6|mix(id)>>v6Bits)
		binary.BigEndian.PutUint64(a[8:], id)
		return a
	}
	binary.BigEndian.PutUint64(a[8:], 0xffff<<32|uint64(h.v4))
	return a
}

func (s *addressSpace) prefixes(a asID) [2]netip.Prefix {
	h := host{s.blocks[a].v4, a}
	return [2]netip.Prefix{
		netip.PrefixFrom(s.addr(h, false).IP(), 32-s.blocks[a].hostBits),
		netip.PrefixFrom(s.addr(h, true).IP(), v6Bits).Masked(),
	}
}
