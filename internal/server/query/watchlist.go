package query

import (
	"context"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// Reserved is what a watchlist asks of one vantage point.
type Reserved struct {
	VP route.VP
	// Rows counts each row's paths.
	Rows           []uint32
	Paths, Overdue uint64
	Probes         float64
}

// Reserved returns that for each vantage point, were these rows the watchlist.
func (s *Service) Reserved(ctx context.Context, rows []watchlist.Row) (all []Reserved, _ error) {
	a := s.begin(ctx)
	parts, err := reservedOp.askAll(a, a.shardsOf(""), &rows)
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		all = append(all, *part...)
	}
	return all, nil
}

// listIndexes holds each shard's index of the watchlist that was last asked about.
type listIndexes struct{ byShard sync.Map }

type listIndex struct {
	sync.Mutex
	watchlist.Index
}

var reservedOp = newOp("reserved", func(r *read, rows *[]watchlist.Row) (*[]Reserved, error) {
	var list *watchlist.List
	r.store.Catalog(func(c *catalog.State) { list = c.WatchlistOf(*rows) })
	kept, _ := r.listed.byShard.LoadOrStore(r.index, &listIndex{})
	index := kept.(*listIndex)
	index.Lock()
	defer index.Unlock()
	var all []Reserved
	return &all, r.hold(func(s *shard.State) error {
		index.Update(list, s.Table())
		for _, vp := range s.VPs() {
			all = append(all, reservedAt(r.store.Now(), &index.Index, vp, s.Excluded()))
		}
		return nil
	})
})

func reservedAt(now route.Time, index *watchlist.Index, vp *shard.VantagePoint, excluded *roaring.Bitmap) Reserved {
	res, probed := Reserved{VP: vp.Name}, roaring.AndNot(vp.Routes.Tracked(), excluded)
	for i := range index.Rows {
		res.Rows = append(res.Rows, uint32(index.Rows[i].AndCardinality(probed)))
	}
	for _, c := range index.Classes {
		paths := c.Paths(vp.Routes, excluded)
		res.Paths, res.Probes = res.Paths+paths.GetCardinality(), res.Probes+watchlist.Cost(int(paths.GetCardinality()), c.Interval)
		for d := range routeset.Dests(paths) {
			measured, _ := vp.Routes.Times(d)
			if imported, _ := vp.Routes.Imported(d); imported || now.Sub(measured) > c.Interval {
				res.Overdue++
			}
		}
	}
	return res
}
