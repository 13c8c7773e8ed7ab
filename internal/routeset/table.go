// Package routeset holds one vantage point's current routes, and finds those that cross a hop.
//
// Routes from one place share their beginnings, so most of them live in a frozen Tree of flat arrays, where
// the paths through a hop are a few contiguous spans. Routes that changed since live in a small mutable overlay.
package routeset

import "changewatch.dev/changewatch/internal/route"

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

// numbering keeps IPv4 addresses in a map of their own, which is under half the size.
type numbering[ID ~uint32] struct {
	v4    map[[4]byte]ID
	other map[route.Addr]ID
	addrs []route.Addr
}

func newNumbering[ID ~uint32]() numbering[ID] {
	return numbering[ID]{v4: map[[4]byte]ID{}, other: map[route.Addr]ID{}}
}

func (n *numbering[ID]) find(a route.Addr) (id ID, ok bool) {
	if ip := a.IP(); ip.Is4() {
		id, ok = n.v4[ip.As4()]
	} else {
		id, ok = n.other[a]
	}
	return id, ok
}

func (n *numbering[ID]) add(a route.Addr) ID {
	id, ok := n.find(a)
	if ok {
		return id
	}
	id, n.addrs = ID(len(n.addrs)), append(n.addrs, a)
	if ip := a.IP(); ip.Is4() {
		n.v4[ip.As4()] = id
	} else {
		n.other[a] = id
	}
	return id
}
