package query

import (
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// A shard samples only if it has over fewCut paths to give, and always gives fewer than twice mostCut.
	fewCut, mostCut = 256, 8192
	// foundLate is how long after an undo a path that it left behind may first be traced.
	foundLate = 10 * time.Minute
)

type cutQuestion struct {
	Filter filter
	OneIn  uint32
}

// CutOff returns the paths that are cut off now by their own traces, or a sample of one in so many where they are not few.
// It is stored, so it is the same at every server.
func (s *Service) CutOff(ctx context.Context, of *api.PathFilter, oneIn uint32) (set cutoff.Set, err error) {
	a := s.begin(ctx)
	f, err := a.parseFilter(of)
	if err != nil {
		return set, err
	}
	shards := a.shardsOf(f.VP)
	parts, err := cutOp.askAll(a, shards, &cutQuestion{f, oneIn})
	for i, part := range parts {
		if set.LostAt = max(set.LostAt, s.store.LostAt(shards[i])); part != nil {
			set.Paths = append(set.Paths, *part...)
		}
	}
	return set, err
}

var cutOp = newOp("cutoff", func(r *read, q *cutQuestion) (*[]cutoff.Path, error) {
	c, err := r.chooser(&choice{Filter: q.Filter})
	if err != nil {
		return nil, err
	}
	var all []cutoff.Path
	// The many that are faint must not thin the sample of the others.
	for _, index := range []func(*shard.State, *shard.VantagePoint) *roaring.Bitmap{(*shard.State).SurelyCut, (*shard.State).FaintlyCut} {
		sets, n, err := c.ofEach(func(s *shard.State, vp *shard.VantagePoint) *roaring.Bitmap {
			return roaring.AndNot(index(s, vp), s.Excluded())
		})
		c.OneIn = max(min(q.OneIn, n/fewCut), n/mostCut, 1)
		for vp, paths := range sets {
			if err == nil && paths != nil {
				err = c.eachCut(vp, c.sample(vp, paths), func(p cutoff.Path) {
					if p.Counts() {
						all = append(all, p)
					}
				})
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return &all, nil
})

// ofEach returns some of each vantage point's paths that pass the filter, by its index, and the number of them all.
func (c *chooser) ofEach(some func(*shard.State, *shard.VantagePoint) *roaring.Bitmap) (sets []*roaring.Bitmap, n uint32, _ error) {
	lo, hi, err := c.vantagePoints(c.Filter.VP)
	if err != nil {
		return nil, 0, err
	}
	sets = make([]*roaring.Bitmap, hi)
	err = c.hold(func(s *shard.State) error {
		for _, vp := range s.VPs()[lo:hi] {
			if c.from(vp.Name) {
				sets[vp.Index] = c.dests.at(vp).narrow(some(s, vp))
				n += uint32(sets[vp.Index].GetCardinality())
			}
		}
		return nil
	})
	return sets, n, err
}

// eachCut visits those of a vantage point's paths that are cut off now, or stop short with no known usual route.
func (c *chooser) eachCut(index int, paths *roaring.Bitmap, visit func(cutoff.Path)) error {
	for dests := range slices.Chunk(slices.Collect(routeset.Dests(paths)), historiesAtOnce) {
		err := c.step(func(s *shard.State) error {
			vp := s.VPs()[index]
			spells := map[routeset.Dest]cutoff.Spell{}
			err := s.OpenSpells(vp, dests, func(d routeset.Dest, spell cutoff.Spell) { spells[d] = spell })
			c.store.Catalog(func(cat *catalog.State) {
				for _, d := range dests {
					if p := c.cutPath(cat, s, vp, d, spells[d]); p.From != 0 && (p.Counts() || p.Guess) && !passing(cat, p.Dest) {
						visit(p)
					}
				}
			})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// passing reports whether only a foreign route's alert tracks an address, or did. It may go dark just because that route has ended.
func passing(cat *catalog.State, dest route.Addr) bool {
	return cat.IsTarget(dest) || cat.Wanted() != nil && cat.Wanted().Wants(dest).Passing()
}

// cutPath gives a spell the shown events that report it.
func (c *chooser) cutPath(cat *catalog.State, s *shard.State, vp *shard.VantagePoint, d routeset.Dest, spell cutoff.Spell) cutoff.Path {
	dest := s.Table().Addr(d)
	p := cutoff.Path{VP: vp.Name, Dest: dest, Origin: cat.Origins().Of(dest), Spell: spell, Paths: max(c.OneIn, 1)}
	p.Weight = float64(p.Paths) * cat.Weights().Of(dest)
	note := func(id event.ID) {
		if e := cat.Events().Get(id); e != nil && e.Status == event.Merged {
			id = e.Into
		} else if e != nil && e.Opened == 0 && e.Round == 1 {
			return
		}
		if p.Event != uint64(id) && (p.Earlier == 0 || p.Earlier == uint64(id)) {
			p.Earlier = p.Event
		}
		p.Event = uint64(id)
	}
	if p.Event = 0; spell.Event != 0 {
		note(event.ID(spell.Event))
	}
	for _, r := range vp.Reports(d) {
		during := r.Closed == 0 || spell.From <= r.Closed || spell.Through < r.Began && (r.Settled || spell.From.Sub(r.Closed) < foundLate)
		if during && (spell.To == 0 || spell.To > r.Began) {
			note(r.Event)
		}
	}
	return p
}

// keepCutOff takes out the paths that eachCut does not visit.
func (c *chooser) keepCutOff(index int, paths *roaring.Bitmap) error {
	var cut []route.Addr
	err := c.eachCut(index, paths, func(p cutoff.Path) { cut = append(cut, p.Dest) })
	if paths.Clear(); err != nil {
		return err
	}
	return c.hold(func(s *shard.State) error {
		for _, dest := range cut {
			d, _ := s.Table().DestOf(dest)
			paths.Add(uint32(d))
		}
		return nil
	})
}
