package feed

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// All routers share one table. Where it is full, the router that has filled it gives way, and not the one that speaks next.
const (
	// mostAnnounced is over twice a full table. It bounds the prefixes, and the tables that hold them.
	mostAnnounced = 3_000_000
	// The prefixes may have usualEnds each, and any one mostEnds.
	usualEnds, mostEnds = 4, 1024
	// mostSources bounds the tables of all routers' peers, since each survey lists them.
	mostSources = 1 << 16
)

// boundPeers makes room for a further table of a peer.
func (a *announced) boundPeers() {
	if len(a.sources) < mostSources {
		return
	}
	weights := map[*session]uint64{}
	for from := range a.sources {
		weights[from.session]++
	}
	a.evict(weights)
}

// boundDown forgets the peers that are down of the session that has the most, once all have too many.
func (a *announced) boundDown() {
	total, most := 0, &roster{}
	for _, peers := range a.connected {
		if total += len(peers.down); len(peers.down) > len(most.down) {
			most = peers
		}
	}
	if total > mostSources/4 {
		clear(most.down)
	}
}

func (a *announced) keepInBounds() {
	most := cmp.Or(a.most, mostAnnounced)
	if a.count > a.swept+max(most, a.swept)/8 {
		a.sweep()
	}
	byPrefixes := len(a.numbers) > most
	if !byPrefixes && max(a.count/usualEnds, len(a.tables)) <= most {
		return
	}
	blamed := roaring.New()
	for _, known := range a.numbers {
		for i, k := range known {
			if i == 0 || !byPrefixes {
				blamed.Add(k.number)
			}
		}
	}
	weights := a.shares(blamed)
	for v := range a.tables {
		weights[v.session]++
	}
	for from := range a.sources {
		weights[from.session]++
	}
	count := a.count
	if a.sweep(); count-a.count < most/16 { // or routes that are gone had filled it
		a.evict(weights)
		a.sweep()
	}
}

// thin makes room among the ends of one prefix.
func (a *announced) thin(prefix netip.Prefix) {
	blamed := roaring.New()
	for _, k := range a.numbers[prefix] {
		blamed.Add(k.number)
	}
	for {
		held := roaring.New()
		for _, table := range a.tables {
			held.Or(roaring.And(table, blamed))
		}
		if a.keepOnly(prefix, held); len(a.numbers[prefix]) <= mostEnds/2 {
			return
		}
		a.evict(a.shares(blamed))
	}
}

// shares returns how many of some numbers each session holds.
func (a *announced) shares(numbers *roaring.Bitmap) map[*session]uint64 {
	tables, shares := map[*session][]*roaring.Bitmap{}, map[*session]uint64{}
	for v, table := range a.tables {
		tables[v.session] = append(tables[v.session], table)
	}
	for s, its := range tables {
		shares[s] = roaring.FastOr(its...).AndCardinality(numbers)
	}
	return shares
}

// evict drops the routes of the heaviest session, and all that it sends until it connects again.
func (a *announced) evict(weights map[*session]uint64) {
	s := slices.MaxFunc(slices.Collect(maps.Keys(weights)), func(x, y *session) int { return cmp.Compare(weights[x], weights[y]) })
	a.lossy[s] = true
	a.forget(s)
}

// sweep forgets the numbers that no table holds.
func (a *announced) sweep() {
	held := roaring.FastOr(slices.Collect(maps.Values(a.tables))...)
	for prefix := range a.numbers {
		a.keepOnly(prefix, held)
	}
	a.swept = a.count
}

func (a *announced) keepOnly(prefix netip.Prefix, held *roaring.Bitmap) {
	known := a.numbers[prefix]
	kept := slices.DeleteFunc(known, func(k announcement) bool { return !held.Contains(k.number) })
	if a.count -= len(known) - len(kept); len(kept) == 0 {
		delete(a.numbers, prefix)
	} else if len(kept) < len(known) {
		a.numbers[prefix] = kept
	}
}
