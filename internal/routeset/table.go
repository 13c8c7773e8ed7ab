// Package routeset holds one vantage point's current routes, and finds those that cross a hop.
//
// Routes from one place share their beginnings, so most of them live in a frozen Tree of flat arrays, where
// the paths through a hop are a few contiguous spans. Routes that changed since live in a small mutable overlay.
package routeset

import (
	"encoding/binary"
	"hash/maphash"

	"changewatch.dev/changewatch/internal/route"
)

// Dest numbers a destination within one shard, for life.
type Dest uint32

// HopID numbers a hop within one shard, for life. Zero is route.Silent.
type HopID uint32

// Table gives dense numbers to the hops and destinations of one shard.
type Table struct {
	hops  numbering[HopID]
	dests numbering[Dest]
}

// NewTable returns a table that knows only the silent hop.
func NewTable() *Table {
	t := &Table{hops: newNumbering[HopID](), dests: newNumbering[Dest]()}
	t.AddHop(route.Silent)
	return t
}

// DestOf looks up a destination.
func (t *Table) DestOf(a route.Addr) (Dest, bool) { return t.dests.find(a) }

// AddDest returns a destination's number, giving it the next one if it has none.
func (t *Table) AddDest(a route.Addr) Dest { return t.dests.add(a) }

// Addr returns a destination's address.
func (t *Table) Addr(d Dest) route.Addr { return t.dests.addrs[d] }

// Dests returns how many destinations have a number.
func (t *Table) Dests() int { return len(t.dests.addrs) }

// HopID looks up a hop.
func (t *Table) HopID(a route.Addr) (HopID, bool) { return t.hops.find(a) }

// AddHop returns a hop's number, giving it the next one if it has none.
func (t *Table) AddHop(a route.Addr) HopID { return t.hops.add(a) }

// Hop returns a hop's address.
func (t *Table) Hop(h HopID) route.Addr { return t.hops.addrs[h] }

// Hops returns how many hops have a number, the silent one included.
func (t *Table) Hops() int { return len(t.hops.addrs) }

// Numbered returns all addresses in the order of their numbers.
// The slices never change, so they may be read while the table grows.
func (t *Table) Numbered() (hops, dests []route.Addr) { return t.hops.addrs, t.dests.addrs }

// numbering keeps IPv4 addresses in an index of their own, which is under half the size of a map.
type numbering[ID ~uint32] struct {
	v4    index
	other map[route.Addr]ID
	addrs []route.Addr
}

func newNumbering[ID ~uint32]() numbering[ID] {
	return numbering[ID]{v4: index{slots: make([]slot, 8)}, other: map[route.Addr]ID{}}
}

func (n *numbering[ID]) find(a route.Addr) (id ID, ok bool) {
	key, isV4 := v4Of(a)
	if !isV4 {
		id, ok = n.other[a]
	} else if s := n.v4.slot(key); s.after != 0 {
		id, ok = ID(s.after-1), true
	}
	return id, ok
}

func (n *numbering[ID]) add(a route.Addr) ID {
	id, ok := n.find(a)
	if ok {
		return id
	}
	id, n.addrs = ID(len(n.addrs)), append(n.addrs, a)
	if key, isV4 := v4Of(a); isV4 {
		n.v4.add(slot{key, uint32(id) + 1})
	} else {
		n.other[a] = id
	}
	return id
}

func v4Of(a route.Addr) (key uint32, ok bool) {
	return binary.BigEndian.Uint32(a[12:]), [12]byte(a[:12]) == [12]byte{10: 0xff, 11: 0xff}
}

// index is a hash table with linear probing. A lookup reads one cache line where a map reads three,
// and that line can be fetched ahead of time.
type index struct {
	slots []slot // a power of two
	used  int
}

// slot holds an address and one more than its number, or zero if it is free.
type slot struct{ key, after uint32 }

// seed keeps anyone from choosing addresses that collide. No answer depends on it.
var seed = maphash.MakeSeed()

func (x *index) home(key uint32) int { return int(maphash.Comparable(seed, key)) & (len(x.slots) - 1) }

// slot returns the slot that holds key, or else the free one where it belongs.
func (x *index) slot(key uint32) *slot {
	i := x.home(key)
	for x.slots[i].after != 0 && x.slots[i].key != key {
		i = (i + 1) & (len(x.slots) - 1)
	}
	return &x.slots[i]
}

func (x *index) add(s slot) {
	if x.used++; x.used > len(x.slots)/4*3 {
		old := x.slots
		x.slots = make([]slot, 2*len(old))
		for _, o := range old {
			if o.after != 0 {
				*x.slot(o.key) = o
			}
		}
	}
	*x.slot(s.key) = s
}
