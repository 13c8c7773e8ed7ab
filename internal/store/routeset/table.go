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
type Table struct{ hops, dests route.Numbering }

// NewTable returns a table that knows only the silent hop.
func NewTable() *Table {
	t := &Table{}
	t.AddHop(route.Silent)
	return t
}

// DestOf looks up a destination.
func (t *Table) DestOf(a route.Addr) (Dest, bool) {
	d, ok := t.dests.Find(a)
	return Dest(d), ok
}

// AddDest returns a destination's number, giving it the next one if it has none.
func (t *Table) AddDest(a route.Addr) Dest { return Dest(t.dests.Add(a)) }

// Addr returns a destination's address.
func (t *Table) Addr(d Dest) route.Addr { return t.dests.Addrs()[d] }

// Dests returns how many destinations have a number.
func (t *Table) Dests() int { return len(t.dests.Addrs()) }

// HopID looks up a hop.
func (t *Table) HopID(a route.Addr) (HopID, bool) {
	h, ok := t.hops.Find(a)
	return HopID(h), ok
}

// AddHop returns a hop's number, giving it the next one if it has none.
func (t *Table) AddHop(a route.Addr) HopID { return HopID(t.hops.Add(a)) }

// Hop returns a hop's address.
func (t *Table) Hop(h HopID) route.Addr { return t.hops.Addrs()[h] }

// Hops returns how many hops have a number, the silent one included.
func (t *Table) Hops() int { return len(t.hops.Addrs()) }

// Numbered returns all addresses in the order of their numbers.
// The slices never change, so they may be read while the table grows.
func (t *Table) Numbered() (hops, dests []route.Addr) { return t.hops.Addrs(), t.dests.Addrs() }

// WarmDests makes the destinations quick to look up.
func (t *Table) WarmDests(addrs []route.Addr) { t.dests.Warm(addrs) }

// WarmHops makes the hops quick to look up.
func (t *Table) WarmHops(addrs []route.Addr) { t.hops.Warm(addrs) }

// Routers is about how many of the hops are not destinations.
func (t *Table) Routers() int { return max(t.Hops()-t.Dests(), 0) }
