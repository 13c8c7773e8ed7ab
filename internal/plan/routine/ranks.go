package routine

import (
	"maps"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// ranks holds the destinations in the order of their discovery: the watchlist's, and then the others by weight.
// Weights within a factor of two are one rank, so that its paths are drawn at random and spread over the routers.
type ranks struct {
	order []*roaring.Bitmap
	from  ranked
}

type ranked struct {
	weights *catalog.Weights
	list    *watchlist.List
	table   *routeset.Table
	dests   int
}

func (p *Routine) rankedDests() []*roaring.Bitmap {
	from := ranked{p.Weights, p.Watchlist, p.Table, p.Table.Dests()}
	if from == p.ranks.from {
		return p.ranks.order
	}
	byRank := map[int]*roaring.Bitmap{0: roaring.New(), math.MaxInt: roaring.New()}
	byRank[0].AddRange(0, uint64(from.dests))
	for dest, weight := range p.Weights.Unusual() {
		if d, known := p.Table.DestOf(dest); known {
			rank := math.Ilogb(weight)
			if byRank[0].Remove(uint32(d)); byRank[rank] == nil {
				byRank[rank] = roaring.New()
			}
			byRank[rank].Add(uint32(d))
		}
	}
	p.listed.Update(p.Watchlist, p.Table)
	for i := range p.listed.Rows {
		byRank[math.MaxInt].Or(&p.listed.Rows[i])
	}
	p.ranks = ranks{from: from}
	for _, rank := range slices.Backward(slices.Sorted(maps.Keys(byRank))) {
		if !byRank[rank].IsEmpty() {
			p.ranks.order = append(p.ranks.order, byRank[rank])
		}
	}
	return p.ranks.order
}

// byRank returns a function that draws from some paths, and from a rank only once those before it have none to give.
func (p *Routine) byRank(v *Beat, paths *roaring.Bitmap) func() (routeset.Dest, bool) {
	var left []*roaring.Bitmap
	if !paths.IsEmpty() {
		left = p.rankedDests()
	}
	var among *roaring.Bitmap
	return func() (routeset.Dest, bool) {
		for ; len(left) > 0; left, among = left[1:], nil {
			if among == nil {
				among = roaring.And(left[0], paths)
				among.AndNot(p.spend.Barred())
			}
			if d, ok := p.drawFree(v, among); ok {
				return d, true
			}
		}
		return 0, false
	}
}
