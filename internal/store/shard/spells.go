package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// SurelyCut returns the paths whose spells count by themselves. The caller owns it. Like the next two, it may have more until all are recalled.
func (s *State) SurelyCut(vp *VantagePoint) *roaring.Bitmap {
	return roaring.Or(&vp.cuts.sure, s.recall.rest(vp, vp.Stopped))
}

// FaintlyCut returns those that count only if an event reports them.
func (s *State) FaintlyCut(vp *VantagePoint) *roaring.Bitmap {
	return roaring.Or(&vp.cuts.faint, s.recall.rest(vp, vp.Faded))
}

// InSpells returns all the paths that are in a spell.
func (s *State) InSpells(vp *VantagePoint) *roaring.Bitmap {
	return roaring.FastOr(&vp.cuts.open, s.recall.rest(vp, vp.Stopped), s.recall.rest(vp, vp.Faded))
}

// Spell returns the one that a path is in, if that is stored.
func (v *VantagePoint) Spell(d routeset.Dest) (cutoff.Spell, bool) {
	if c := v.cut(d); c != nil && !c.paused {
		return c.Spell(), true
	}
	return cutoff.Spell{}, false
}

// WayPast returns the latest of a path's recent routes that crossed a hop and was not broken.
func (v *VantagePoint) WayPast(d routeset.Dest, hop route.Addr) (route.Route, bool) {
	for _, g := range slices.Backward(v.course(d)) {
		if hop.Answers() && !g.route.Stop.Broken() && g.route.Crosses(hop) {
			return g.route, true
		}
	}
	return route.Route{}, false
}

// OpenSpells visits those of some paths, which must be in order, that are in a spell now. A removed path is in none until it is traced again.
func (s *State) OpenSpells(vp *VantagePoint, dests []routeset.Dest, visit func(routeset.Dest, cutoff.Spell)) error {
	var unrecalled []routeset.Dest
	for _, d := range dests {
		if spell, ok := vp.Spell(d); ok {
			visit(d, spell)
		} else if !s.recall.covers(vp, d) {
			unrecalled = append(unrecalled, d)
		}
	}
	return s.replay(vp, unrecalled, s.now, func(d routeset.Dest, _ []cutoff.Spell, open *cut) {
		if open != nil && !open.paused && vp.endOfReplayed(d, open) == 0 {
			visit(d, open.Spell())
		}
	})
}

// Spells visits paths, which must be in order, with the times in which they were cut off. It has at least those that reach a time.
// One that has no end goes on, unless its path has been removed.
func (s *State) Spells(vp *VantagePoint, dests []routeset.Dest, since route.Time, visit func(routeset.Dest, []cutoff.Spell)) error {
	all, err := s.endedSpells(vp, dests, since)
	for _, d := range dests {
		if c := vp.cut(d); c != nil {
			all[d] = append(all[d], c.Spell())
		}
	}
	if err == nil && s.recall.needsHistory(max(since, s.KeptFrom())) {
		err = s.replay(vp, dests, since, func(d routeset.Dest, past []cutoff.Spell, open *cut) {
			if s.recall.covers(vp, d) {
				past = slices.DeleteFunc(past, func(p cutoff.Spell) bool {
					return s.recall.Done && p.To > s.recall.Until || slices.ContainsFunc(all[d], func(o cutoff.Spell) bool { return o.From < p.To })
				})
			} else if open != nil {
				past = append(past, open.Spell())
				past[len(past)-1].To = vp.endOfReplayed(d, open)
			}
			all[d] = append(past, all[d]...)
		})
	}
	for _, d := range dests {
		visit(d, all[d])
	}
	return err
}

func (s *State) endedSpells(vp *VantagePoint, dests []routeset.Dest, since route.Time) (map[routeset.Dest][]cutoff.Spell, error) {
	all := map[routeset.Dest][]cutoff.Spell{}
	first, _ := slices.BinarySearch(s.days, dayOf(since))
	for i := first; i < len(s.days) && len(dests) > 0; i++ {
		err := s.scan(spellKey(s.days[i], vp, dests[0]), spellKey(s.days[i], vp, dests[len(dests)-1]+1), func(key, value []byte) error {
			d, in := destOfKey(key), blob.NewReader(value)
			if _, wanted := slices.BinarySearch(dests, d); wanted {
				spell := vp.readCut(&in, d).Spell()
				_, spell.To = kindAndTime(key)
				all[d] = append(all[d], spell)
			}
			return in.Err()
		})
		if err != nil {
			return all, err
		}
	}
	return all, nil
}
