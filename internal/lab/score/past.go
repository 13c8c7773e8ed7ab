package score

import (
	"context"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// past says which paths of one vantage point crossed some hops at any time, going by what the product serves.
type past struct {
	// always holds the paths with no change in their history, and spells the routes of the others, by hop.
	always map[route.Addr]*roaring.Bitmap
	spells map[route.Addr][]spell
}

// spell is the time for which a path had one route: after from, up to and including to.
// So at the moment of a change, the path still counts as on its old route.
type spell struct {
	dest     uint32
	from, to route.Time
}

func (s *Scorer) history(ctx context.Context, vp int) ([]Change, error) {
	return s.product.History(ctx, vp, s.cfg.Start.Add(-s.net.Scenario.Start.Warmup))
}

func (s *Scorer) readPast(ctx context.Context, vp int, hops []route.Addr) (*past, error) {
	p := &past{always: map[route.Addr]*roaring.Bitmap{}, spells: map[route.Addr][]spell{}}
	slices.SortFunc(hops, route.Addr.Compare)
	hops = slices.Compact(hops)
	if len(hops) == 0 {
		return p, nil
	}
	// In this order, a path that changes between the two reads is in the history, which then decides.
	through, err := s.product.Through(ctx, vp, hops)
	if err != nil {
		return nil, err
	}
	history, err := s.history(ctx, vp)
	if err != nil {
		return nil, err
	}
	changed := roaring.New()
	for _, c := range history {
		changed.Add(c.Dest)
	}
	for i, hop := range hops {
		p.always[hop] = roaring.AndNot(through[i], changed)
	}
	from := map[uint32]Change{}
	for _, c := range history {
		p.add(c.Old, spell{c.Dest, from[c.Dest].At, c.At})
		from[c.Dest] = c
	}
	for dest, last := range from {
		p.add(last.New, spell{dest, last.At, math.MaxInt64})
	}
	return p, nil
}

func (p *past) add(r route.Route, s spell) {
	for _, hop := range r.Hops {
		if p.always[hop] != nil {
			p.spells[hop] = append(p.spells[hop], s)
		}
	}
}

// through returns the paths that crossed any of the hops at a time.
func (p *past) through(at route.Time, hops ...route.Addr) *roaring.Bitmap {
	paths := roaring.New()
	for _, hop := range hops {
		paths.Or(p.always[hop])
		for _, s := range p.spells[hop] {
			if s.from < at && at <= s.to {
				paths.Add(s.dest)
			}
		}
	}
	return paths
}
