package route

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
)

// Numbering gives addresses the numbers from 0 up, in the order in which they come. The zero value is empty.
//
// IPv4 addresses are in a hash table with linear probing. A lookup there reads one cache line where a map reads three,
// and that line can be fetched ahead of time.
type Numbering struct {
	addrs []Addr
	slots []slot // a power of two
	shift uint8  // leaves of a hash the index of a slot
	other map[Addr]uint32
}

// slot holds an IPv4 address and one more than its number, or zero if it is free.
type slot struct{ key, after uint32 }

// multiplier is random, so that nobody can choose addresses that collide. No answer depends on it.
var multiplier = maphash.Comparable(maphash.MakeSeed(), 0) | 1

// Addrs returns the addresses by their numbers. The slice never changes, so it may be read while more are added.
func (n *Numbering) Addrs() []Addr { return n.addrs }

// Find returns the number of an address.
func (n *Numbering) Find(a Addr) (number uint32, ok bool) {
	key, isV4 := a.v4()
	if !isV4 || n.slots == nil {
		number, ok = n.other[a]
	} else if s := n.slot(key); s.after != 0 {
		number, ok = s.after-1, true
	}
	return number, ok
}

// Add returns the number of an address, giving it the next one if it has none.
func (n *Numbering) Add(a Addr) uint32 {
	number, ok := n.Find(a)
	if ok {
		return number
	}
	number, n.addrs = uint32(len(n.addrs)), append(n.addrs, a)
	if key, isV4 := a.v4(); isV4 {
		n.makeRoom()
		*n.slot(key) = slot{key, number + 1}
		return number
	}
	if n.other == nil {
		n.other = map[Addr]uint32{}
	}
	n.other[a] = number
	return number
}

// Warm brings into the processor's cache what finding the addresses will read, waiting for all of it at once.
// What it returns means nothing, and only keeps the compiler from dropping the reads.
//
//go:noinline
func (n *Numbering) Warm(addrs []Addr) (sum uint32) {
	for i := 0; i < len(addrs) && n.slots != nil; i++ {
		key, _ := addrs[i].v4()
		sum += n.slots[n.home(key)].key
	}
	return sum
}

func (a *Addr) v4() (key uint32, ok bool) {
	return binary.BigEndian.Uint32(a[12:]), binary.BigEndian.Uint64(a[:]) == 0 && binary.BigEndian.Uint32(a[8:]) == 0xffff
}

// home mixes twice. Addresses come in evenly spaced runs, which one unlucky multiplication would bunch together.
func (n *Numbering) home(key uint32) int {
	x := uint64(key) * multiplier
	return int((x ^ x>>32) * 0x9e3779b97f4a7c15 >> n.shift)
}

// slot returns the slot that holds key, or else the free one where it belongs.
func (n *Numbering) slot(key uint32) *slot {
	i := n.home(key)
	for n.slots[i].after != 0 && n.slots[i].key != key {
		i = (i + 1) & (len(n.slots) - 1)
	}
	return &n.slots[i]
}

func (n *Numbering) makeRoom() {
	if len(n.addrs)-len(n.other) <= len(n.slots)/8*5 {
		return
	}
	old := slices.DeleteFunc(n.slots, func(s slot) bool { return s.after == 0 })
	n.slots = make([]slot, max(2*len(n.slots), 8))
	n.shift = uint8(64 - bits.TrailingZeros(uint(len(n.slots))))
	for _, s := range old {
		*n.slot(s.key) = s
	}
}
