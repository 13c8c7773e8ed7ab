package query

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watched"
)

// Narrowed returns a Service that lists and counts only the paths which are chosen by their own lapses, and cross a region in place of any hop.
// Either may be nil.
func (s *Service) Narrowed(own *watched.Own, region *border.Region) *Service {
	narrowed := *s
	narrowed.own, narrowed.region = own, region
	return &narrowed
}

// enterRegion has the chooser go by the hops that its shard knows there.
func (c *chooser) enterRegion() error {
	var hops []route.Addr
	err := c.hold(func(s *shard.State) error {
		hops, _ = s.Table().Numbered()
		return nil
	})
	if err != nil {
		return err
	}
	region := *c.Region
	region.Owners.Origins, c.choice = c.origins(), new(*c.choice)
	c.Region = &region
	return c.work(func() error {
		for _, hop := range hops {
			if region.Has(hop) {
				c.Through = append(c.Through, hop)
			}
		}
		if len(c.Through) == 0 {
			c.from = func(route.VP) bool { return false }
		}
		return nil
	})
}

// crossed reports whether a route had one of some hops. A region's may be many.
func (c *chooser) crossed(r route.Route, hops []route.Addr) bool {
	if c.Region != nil {
		return slices.ContainsFunc(r.Hops, c.Region.Has)
	}
	return slices.ContainsFunc(hops, r.Crosses)
}

func (c *chooser) keepOwn(index int, sets ...*roaring.Bitmap) error {
	return c.step(func(s *shard.State) error {
		record := s.Watched(s.VPs()[index], max(c.store.Judged(c.index), c.store.Now()))
		for _, paths := range sets {
			if paths != nil {
				record.Keep(*c.Own, paths)
			}
		}
		return nil
	})
}
