package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// An import says when its route was measured. Whether that is the path's home also depends on what was down when it came.

// Arrival holds paths that got their first routes by an import, at a time or later. It is never modified.
type Arrival struct {
	_     struct{} `cbor:",toarray"`
	At    route.Time
	Paths *roaring.Bitmap
}

const mostArrivals = 16

func (v *VantagePoint) withRoutes() *roaring.Bitmap {
	return roaring.AndNot(v.Routes.Tracked(), v.Routes.Unrouted())
}

// noteArrival keeps the bitmap. When there are too many, the two that are nearest in time become one.
func (a *applier) noteArrival(vp *VantagePoint, paths *roaring.Bitmap) {
	if paths.IsEmpty() || !a.Follows(roster.SecondVersion) {
		return
	}
	paths.RunOptimize()
	all := append(slices.Clone(vp.Arrivals), Arrival{At: a.now, Paths: paths})
	if len(all) > mostArrivals {
		nearest := 0
		for i := range len(all) - 1 {
			if all[i+1].At-all[i].At < all[nearest+1].At-all[nearest].At {
				nearest = i
			}
		}
		all[nearest].Paths = roaring.Or(all[nearest].Paths, all[nearest+1].Paths)
		all[nearest].Paths.RunOptimize()
		all = slices.Delete(all, nearest+1, nearest+2)
	}
	vp.Arrivals = all
}

// ArrivedSince reports whether a path is known to have got its first route by an import that came since a time.
func (v *VantagePoint) ArrivedSince(d routeset.Dest, since route.Time) bool {
	return slices.ContainsFunc(v.Arrivals, func(a Arrival) bool { return a.At >= since && a.Paths.Contains(uint32(d)) })
}
