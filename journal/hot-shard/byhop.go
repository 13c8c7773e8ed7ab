package main

import (
	"hash/crc32"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
)

// byHop is the rival: each hop belongs to one shard, which lists every path that crosses it.
// It holds the index alone. The routes would still have to live somewhere else.
type byHop struct {
	net   *network.Network
	parts [shards]postings
}

type postings map[route.Addr]*roaring.Bitmap

func (p postings) of(hop route.Addr) *roaring.Bitmap {
	if p[hop] == nil {
		p[hop] = roaring.New()
	}
	return p[hop]
}

func owner(hop route.Addr) int { return int(crc32.ChecksumIEEE(hop[:]) % shards) }

// id puts one destination's paths side by side, so that the many hops near destinations get dense bitmaps.
func (x *byHop) id(vp, dest int) uint32 { return uint32(dest*len(x.net.VPs) + vp) }

// routers leaves out silence, the destination, and private addresses, which mean nothing at another vantage point.
func routers(hops []route.Addr, dest route.Addr) []route.Addr {
	return slices.DeleteFunc(slices.Clone(hops), func(hop route.Addr) bool { return !hop.Answers() || hop == dest || hop.Local() })
}

func buildByHop(net *network.Network) *byHop {
	x := &byHop{net: net}
	var slabs [shards]postings
	parallel(func(slab int) {
		slabs[slab] = postings{}
		buf := make([]route.Addr, 0, route.MaxHops)
		for dest := slab * len(net.Dests) / shards; dest < (slab+1)*len(net.Dests)/shards; dest++ {
			for vp := range net.VPs {
				r, _ := net.Import(vp, dest, buf)
				for _, hop := range routers(r.Hops, net.Dests[dest]) {
					slabs[slab].of(hop).Add(x.id(vp, dest))
				}
			}
		}
	})
	parallel(func(part int) {
		x.parts[part] = postings{}
		for _, slab := range slabs {
			for hop, paths := range slab {
				if owner(hop) == part {
					x.parts[part].of(hop).Or(paths)
				}
			}
		}
		for _, paths := range x.parts[part] {
			paths.RunOptimize()
		}
	})
	return x
}

// find lists the paths of the hops that a shard owns, split by vantage point as they must be before anyone can probe them.
func (x *byHop) find(part int, hops []route.Addr) (entries int) {
	lists := make([][]uint32, len(x.net.VPs))
	for _, hop := range hops {
		if owner(hop) != part {
			continue
		}
		x.parts[part].of(hop).Iterate(func(id uint32) bool {
			vp := id % uint32(len(lists))
			lists[vp], entries = append(lists[vp], id/uint32(len(lists))), entries+1
			return true
		})
	}
	return entries
}

// updates returns what the changes ask of one shard.
func (x *byHop) updates(part int, changes []change) (apply func() int) {
	type update struct {
		hop route.Addr
		id  uint32
		add bool
	}
	var updates []update
	for _, c := range changes {
		for i, r := range [...]route.Route{c.old, c.next} {
			other := [...]route.Route{c.next, c.old}[i]
			for _, hop := range routers(r.Hops, x.net.Dests[c.dest]) {
				if owner(hop) == part && !other.Crosses(hop) {
					updates = append(updates, update{hop, x.id(c.vp, c.dest), i == 1})
				}
			}
		}
	}
	return func() int {
		for _, u := range updates {
			if paths := x.parts[part].of(u.hop); u.add {
				paths.Add(u.id)
			} else {
				paths.Remove(u.id)
			}
		}
		return len(updates)
	}
}

func (x *byHop) count(hop route.Addr) int { return int(x.parts[owner(hop)].of(hop).GetCardinality()) }

// touched returns how many shards one change writes to.
func (x *byHop) touched(c change) int {
	var hit [shards]bool
	for _, hop := range routers(slices.Concat(c.old.Hops, c.next.Hops), x.net.Dests[c.dest]) {
		hit[owner(hop)] = hit[owner(hop)] || c.old.Crosses(hop) != c.next.Crosses(hop)
	}
	return len(slices.DeleteFunc(hit[:], func(b bool) bool { return !b }))
}
