package plan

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
func (p *Planner) Exclude(_ route.Time, excluded func(route.Addr) bool) {
	p.excluded = exclusions{test: excluded}
	for _, v := range p.vantages {
		v.touch()
	}
}

// barred returns the excluded destinations. It is read-only.
func (p *Planner) barred() *roaring.Bitmap {
	e := &p.excluded
	if e.dests == nil {
		e.dests = roaring.New()
	}
	for ; e.test != nil && e.tested < p.table.Dests(); e.tested++ {
		if e.test(p.table.Addr(routeset.Dest(e.tested))) {
			e.dests.AddInt(e.tested)
		}
	}
	return e.dests
}

// mayProbe reports whether a path can be given an order now.
func (p *Planner) mayProbe(v *vantage, d routeset.Dest) bool {
	return v.busy[d] == 0 && p.wanted(v, d)
}

// wanted reports whether a path is tracked, and its destination not excluded.
func (p *Planner) wanted(v *vantage, d routeset.Dest) bool {
	return !p.barred().Contains(uint32(d)) && v.Routes.Tracked().Contains(uint32(d))
}
