package spend

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// exclusions are the destinations that must get no probe.
type exclusions struct {
	test  func(route.Addr) bool
	dests *roaring.Bitmap
	// tested is the number of destinations that dests speaks for.
	tested int
}

// Exclude sets which destinations must not be probed.
func (p *Spender) Exclude(excluded func(route.Addr) bool) { p.excluded = exclusions{test: excluded} }

// Barred returns the excluded destinations. It is read-only.
func (p *Spender) Barred() *roaring.Bitmap {
	e := &p.excluded
	if e.dests == nil {
		e.dests = roaring.New()
	}
	for ; e.test != nil && e.tested < p.Table.Dests(); e.tested++ {
		if e.test(p.Table.Addr(routeset.Dest(e.tested))) {
			e.dests.AddInt(e.tested)
		}
	}
	return e.dests
}

// MayProbe reports whether a path can be given an order now.
func (v *Prober) MayProbe(d routeset.Dest) bool {
	return v.busy[d] == 0 && v.Wanted(d)
}

// Wanted reports whether a path is tracked, and its destination not excluded.
func (v *Prober) Wanted(d routeset.Dest) bool {
	return !v.p.Barred().Contains(uint32(d)) && v.Routes.Tracked().Contains(uint32(d))
}
