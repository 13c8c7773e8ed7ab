package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Census lists the vantage points of one shard.
type Census struct {
	AsOf route.Time
	VPs  []CensusVP
	// Routers counts the addresses of routers that the shard has ever seen.
	Routers int
}

// CensusVP is what a shard knows of one vantage point.
type CensusVP struct {
	Name              route.VP
	Heard, LastResult route.Time
	Online            bool
	Paths, Unrouted   int
	// Barred counts the unrouted paths that cannot be discovered, since their destinations are excluded.
	Barred int
}

// Find returns a vantage point, or nil.
func (c *Census) Find(name route.VP) *CensusVP {
	if i := slices.IndexFunc(c.VPs, func(vp CensusVP) bool { return vp.Name == name }); i >= 0 {
		return &c.VPs[i]
	}
	return nil
}

// Census lists the vantage points of each of some shards, less those that were removed.
func (s *Service) Census(ctx context.Context, shards ...int) ([]*Census, error) {
	a := s.begin(ctx)
	all, err := censusOp.askAll(a, shards, &struct{}{})
	if err != nil {
		return nil, err
	}
	for _, c := range all {
		c.AsOf = a.age()
	}
	return all, nil
}

var censusOp = newOp("census", func(r *read, _ *struct{}) (*Census, error) {
	c := &Census{}
	var rules *catalog.Rules
	r.store.Catalog(func(cat *catalog.State) { rules = cat.Rules() })
	return c, r.hold(func(s *shard.State) error {
		c.Routers = s.Table().Routers()
		barred := barredFromDiscovery(s, rules)
		for _, vp := range s.VPs() {
			if !vp.Removed {
				c.VPs = append(c.VPs, CensusVP{
					Name: vp.Name, Heard: vp.Heard, LastResult: vp.LastResult, Online: r.store.Judged(r.index).Sub(vp.Heard) < shard.UnheardAfter,
					Paths: int(vp.Routes.Tracked().GetCardinality()), Unrouted: int(vp.Routes.Unrouted().GetCardinality()),
					Barred: int(vp.Routes.Unrouted().AndCardinality(barred)),
				})
			}
		}
		return nil
	})
})

// Probing returns, by name, the vantage points that should be: they have paths, and are not paused.
// A shard that has lost its data cannot say when it heard them. For a while they count as heard at the loss, so that one that died with it is missed.
func (s *Service) Probing(ctx context.Context) (vps []*api.VantagePoint, err error) {
	const missedFor = 10 * time.Minute
	a := s.begin(ctx)
	shards := a.shardsOf("")
	all, err := censusOp.askAll(a, shards, &struct{}{})
	if err != nil {
		return nil, err
	}
	var rules *catalog.Rules
	s.store.Catalog(func(cat *catalog.State) { rules = cat.Rules() })
	for i, c := range all {
		for _, vp := range c.VPs {
			if lost := s.store.LostAt(shards[i]); vp.Heard == 0 && s.store.Now().Sub(lost) < missedFor {
				vp.Heard = lost
			}
			if vp.Paths > vp.Barred && !rules.Pauses(vp.Name) {
				vps = append(vps, &api.VantagePoint{
					Name: string(vp.Name), Shard: uint32(shards[i]), Labels: rules.VPs[vp.Name].Labels,
					Online: vp.Online, HeardAt: wire.Stamp(vp.Heard), Paths: uint32(vp.Paths - vp.Barred),
				})
			}
		}
	}
	slices.SortFunc(vps, func(a, b *api.VantagePoint) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return vps, nil
}

// LastHeard returns when a vantage point's prober last was, or zero.
func (s *Service) LastHeard(ctx context.Context, vp route.VP) (route.Time, error) {
	a := s.begin(ctx)
	heard, err := heardOp.ask(a, a.shardOf(vp), &vp)
	if err != nil {
		return 0, err
	}
	return *heard, nil
}

var heardOp = newOp("heard", func(r *read, name *route.VP) (*route.Time, error) {
	heard := new(route.Time)
	return heard, r.hold(func(s *shard.State) error {
		if s.VP(*name) == nil {
			return unknownVP(*name)
		}
		*heard = s.VP(*name).Heard
		return nil
	})
})

// barredFromDiscovery returns the excluded destinations to which some vantage point has no route.
// It looks each up once for the whole shard, which is being held.
func barredFromDiscovery(s *shard.State, rules *catalog.Rules) *roaring.Bitmap {
	barred, unrouted := roaring.New(), roaring.New()
	if len(rules.Excluded) == 0 {
		return barred
	}
	for _, vp := range s.VPs() {
		unrouted.Or(vp.Routes.Unrouted())
	}
	for d := range routeset.Dests(unrouted) {
		if rules.Excludes(s.Table().Addr(d)) {
			barred.Add(uint32(d))
		}
	}
	return barred
}

func (a *answer) coverage(f filter) (*api.Coverage, error) {
	parts, err := coverageOp.askAll(a, a.shardsOf(f.VP), &choice{Filter: f})
	sum := &api.Coverage{}
	for _, part := range parts {
		sum.Paths, sum.Nearest = sum.Paths+part.GetPaths(), max(sum.Nearest, part.GetNearest())
		sum.CheckedLastMinute += part.GetCheckedLastMinute()
		sum.CheckedLastHour += part.GetCheckedLastHour()
		sum.CheckedLastDay += part.GetCheckedLastDay()
		if t := part.GetOldestCheck(); t != nil && (sum.OldestCheck == nil || wire.Time(t) < wire.Time(sum.OldestCheck)) {
			sum.OldestCheck = t
		}
	}
	if sum.Paths > 0 {
		sum.Nearest = ""
	}
	return sum, err
}

var coverageOp = newOp("coverage", func(r *read, q *choice) (*api.Coverage, error) {
	c, err := r.chooser(q)
	if err != nil {
		return nil, err
	}
	lo, hi, err := r.vantagePoints(q.Filter.VP)
	res, oldest, now := &api.Coverage{}, routeset.MaxTime, r.store.Now()
	count := func(n *uint32, checked route.Time, span time.Duration) {
		if now.Sub(checked) <= span {
			*n++
		}
	}
	for vp := lo; vp < hi && err == nil; vp++ {
		var paths *roaring.Bitmap
		if paths, err = c.choose(vp); err != nil {
			break
		}
		err = r.step(func(s *shard.State) error {
			if res.Nearest == "" && q.Filter.Prefix.IsValid() {
				if near, found := r.nearest(s, s.VPs()[vp], route.AddrOf(q.Filter.Prefix.Addr())); found && !q.Filter.Prefix.Contains(near.IP()) {
					res.Nearest = near.String()
				}
			}
			for d := range routeset.Dests(paths) {
				res.Paths++
				if checked, _ := lastCheck(s.VPs()[vp].Routes, d); checked != 0 {
					oldest = min(oldest, checked)
					count(&res.CheckedLastMinute, checked, time.Minute)
					count(&res.CheckedLastHour, checked, time.Hour)
					count(&res.CheckedLastDay, checked, 24*time.Hour)
				}
			}
			return nil
		})
	}
	if oldest != routeset.MaxTime {
		res.OldestCheck = wire.Stamp(oldest)
	}
	return res, err
})
