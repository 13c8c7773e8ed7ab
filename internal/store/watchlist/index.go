package watchlist

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/routeset"
)

// Index holds a list's destinations by their numbers in one shard. The zero value is empty.
type Index struct {
	// Rows has each row's, and Classes each interval's, shortest first.
	Rows    []roaring.Bitmap
	Classes []*Class

	list  *List
	table *routeset.Table
	tried int
}

// Class is the destinations that have one interval.
type Class struct {
	Interval time.Duration
	Dests    roaring.Bitmap
}

// Update brings it up to date. That costs nothing unless the list has changed, or the shard has new destinations.
func (x *Index) Update(list *List, table *routeset.Table) {
	if list != x.list || table != x.table {
		*x = Index{list: list, table: table, Rows: make([]roaring.Bitmap, len(list.Rows()))}
	}
	for ; list != nil && x.tried < table.Dests(); x.tried++ {
		dest := table.Addr(routeset.Dest(x.tried))
		rows := list.rowsOf(dest)
		for _, i := range rows {
			x.Rows[i].AddInt(x.tried)
		}
		if len(rows) > 0 && list.Interval(dest) != 0 {
			x.class(list.Interval(dest)).Dests.AddInt(x.tried)
		}
	}
}

func (x *Index) class(interval time.Duration) *Class {
	i, found := slices.BinarySearchFunc(x.Classes, interval, func(c *Class, d time.Duration) int { return cmp.Compare(c.Interval, d) })
	if !found {
		x.Classes = slices.Insert(x.Classes, i, &Class{Interval: interval})
	}
	return x.Classes[i]
}

// Paths returns those of a class that a vantage point may probe. The caller owns the result.
func (c *Class) Paths(routes *routeset.Set, excluded *roaring.Bitmap) *roaring.Bitmap {
	paths := roaring.And(&c.Dests, routes.Tracked())
	paths.AndNot(excluded)
	return paths
}
