package route

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
)

// Numbering gives addresses the numbers from 0 up, in the order in which they come. The zero value is empty.
//
// It is a hash table with linear probing. A lookup of an IPv4 address reads one cache line where a map reads three,
// and that line can be fetched ahead of time.
type Numbering struct {
	addrs []Addr
	slots []slot // a power of two
	shift uint8  // leaves of a hash the index of a slot
}

// slot holds an IPv4 address or another's hash, and one more than its number, or zero if it is free.
type slot struct{ key, after uint32 }

// hashed is set in after if key is a hash.
const hashed = 1 << 31

// These are random, so that nobody can choose addresses that collide. No answer depends on them.
var (
	seed       = maphash.MakeSeed()
	multiplier = maphash.Comparable(seed, 0) | 1
)

// Addrs returns the addresses by their numbers. The slice never changes, so it may be read while more are added.
func (n *Numbering) Addrs() []Addr { return n.addrs }

// Find returns the number of an address.
func (n *Numbering) Find(a Addr) (number uint32, ok bool) {
	if n.slots == nil {
		return 0, false
	}
	want := a.slot()
	for i := n.home(want.key); n.slots[i].after != 0; i = (i + 1) & (len(n.slots) - 1) {
		s := n.slots[i]
		if s.key == want.key && s.after&hashed == want.after && (want.after == 0 || n.addrs[s.after&^hashed-1] == a) {
			return s.after&^hashed - 1, true
		}
	}
	return 0, false
}

// Add returns the number of an address, giving it the next one if it has none.
func (n *Numbering) Add(a Addr) uint32 {
	number, ok := n.Find(a)
	if ok {
		return number
	}
	number, n.addrs = uint32(len(n.addrs)), append(n.addrs, a)
	n.makeRoom()
	s := a.slot()
	s.after |= number + 1
	n.place(s)
	return number
}

// Clear empties it and keeps its room. That spoils whatever Addrs has returned.
func (n *Numbering) Clear() {
	n.addrs = n.addrs[:0]
	clear(n.slots)
}

// Warm brings into the processor's cache the slots that finding the addresses will read, waiting for all of them at once.
// What it returns means nothing, and only keeps the compiler from dropping the reads.
//
//go:noinline
func (n *Numbering) Warm(addrs []Addr) (sum uint32) {
	for i := 0; i < len(addrs) && n.slots != nil; i++ {
		sum += n.slots[n.home(addrs[i].slot().key)].key
	}
	return sum
}

// slot returns the address's slot, less its number.
func (a *Addr) slot() slot {
	if binary.BigEndian.Uint64(a[:]) == 0 && binary.BigEndian.Uint32(a[8:]) == 0xffff {
		return slot{key: binary.BigEndian.Uint32(a[12:])}
	}
	return slot{uint32(maphash.Bytes(seed, a[:])), hashed}
}

// home mixes twice. Addresses come in evenly spaced runs, which one unlucky multiplication would bunch together.
func (n *Numbering) home(key uint32) int {
	x := uint64(key) * multiplier
	return int((x ^ x>>32) * 0x9e3779b97f4a7c15 >> n.shift)
}

func (n *Numbering) place(s slot) {
	i := n.home(s.key)
	for n.slots[i].after != 0 {
		i = (i + 1) & (len(n.slots) - 1)
	}
	n.slots[i] = s
}

func (n *Numbering) makeRoom() {
	if len(n.addrs) <= len(n.slots)/8*6 {
		return
	}
	old := slices.DeleteFunc(n.slots, func(s slot) bool { return s.after == 0 })
	n.slots = make([]slot, max(2*len(n.slots), 8))
	n.shift = uint8(64 - bits.TrailingZeros(uint(len(n.slots))))
	for _, s := range old {
		n.place(s)
	}
}
