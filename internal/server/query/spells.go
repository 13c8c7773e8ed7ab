package query

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// mostHistories bounds those that one shard reads for its spells.
const mostHistories = 2048

type spellsQuestion struct {
	Filter       filter
	Since, Until route.Time
}

// Spells returns the confirmed times in which some paths were cut off during a span, or those of a sample of them.
// One that has no end goes on. None has the time in which its path was removed or excluded.
func (s *Service) Spells(ctx context.Context, of *api.PathFilter, since, until route.Time) (all []cutoff.Path, err error) {
	a := s.begin(ctx)
	f, err := a.parseFilter(of)
	if err != nil {
		return nil, err
	}
	parts, err := spellsOp.askAll(a, a.shardsOf(f.VP), &spellsQuestion{f, since, until})
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		all = append(all, *part...)
	}
	return all, nil
}

var spellsOp = newOp("spells", func(r *read, q *spellsQuestion) (*[]cutoff.Path, error) {
	c, err := r.chooser(&choice{Filter: q.Filter})
	if err != nil {
		return nil, err
	}
	sets, n, err := c.ofEach(func(_ *shard.State, vp *shard.VantagePoint) *roaring.Bitmap { return vp.EverCut().Clone() })
	var all []cutoff.Path
	c.OneIn = (n + mostHistories - 1) / mostHistories
	for index, paths := range sets {
		if err == nil && paths != nil {
			err = c.eachSpell(index, c.sample(index, paths), q, func(p cutoff.Path) { all = append(all, p) })
		}
	}
	return &all, err
})

func (c *chooser) eachSpell(index int, paths *roaring.Bitmap, q *spellsQuestion, visit func(cutoff.Path)) error {
	for dests := range slices.Chunk(slices.Collect(routeset.Dests(paths)), historiesAtOnce) {
		err := c.step(func(s *shard.State) error {
			vp := s.VPs()[index]
			record := s.Watched(vp, s.Now())
			return s.Spells(vp, dests, q.Since, func(d routeset.Dest, spells []cutoff.Spell) {
				c.store.Catalog(func(cat *catalog.State) {
					if passing(cat, s.Table().Addr(d)) {
						spells = nil
					}
				})
				gaps := record.Untracked(uint32(d))
				gone := !vp.Routes.Tracked().Contains(uint32(d)) || s.Excluded().Contains(uint32(d))
				for _, whole := range spells {
					if !whole.Confirmed() || whole.Faint {
						continue
					}
					for _, spell := range whole.Outside(gaps) {
						if spell.To == 0 && gone { // the record no longer says since when
							spell.To = spell.Traced
						}
						if spell.From < q.Until && (spell.To == 0 || spell.To > q.Since) {
							visit(cutoff.Path{VP: vp.Name, Dest: s.Table().Addr(d), Spell: spell, Paths: c.OneIn})
						}
					}
				}
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}
