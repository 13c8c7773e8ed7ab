package belief

import (
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// cells count a site's samples by row and class. Every shard holds those of all shards, so they are packed, and have no pointers.
type cells struct {
	// origins has the place of each origin's in all, where they are in the order of their legs, classes and sources.
	origins map[atlas.Origin]span
	all     []cell
}

// span is a stretch of some slice.
type span struct{ start, len uint32 }

type cell struct {
	Row
	alike routeset.Dest
	Count
}

func (c *cell) before(r Row, alike routeset.Dest) bool {
	if c.leg != r.leg {
		return c.leg < r.leg
	}
	return c.alike < alike || c.alike == alike && c.source < r.source
}

// seek returns where a cell is among those of its origin, or would be.
func seek(of []cell, r Row, alike routeset.Dest) int {
	lo, hi := 0, len(of)
	for lo < hi {
		if mid := (lo + hi) / 2; of[mid].before(r, alike) {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

func (cs *cells) of(o atlas.Origin) []cell {
	s := cs.origins[o]
	return cs.all[s.start:][:s.len]
}

// add counts a sample, and returns what its leg had before.
func (cs *cells) add(r Row, c atlas.Class, moved bool) onLeg {
	s := cs.origins[c.Origin]
	of := cs.all[s.start:][:s.len]
	i, had := find(of, r, c.Alike)
	if had.twins.Total() == 0 {
		// An origin has room for a power of two, and moves to the end when that is full.
		if s.len&(s.len-1) == 0 {
			s.start = uint32(len(cs.all))
			cs.all = append(append(cs.all, of...), make([]cell, max(s.len, 1))...)
		}
		if s.len++; cs.origins == nil {
			cs.origins = map[atlas.Origin]span{}
		}
		cs.origins[c.Origin], of = s, cs.all[s.start:][:s.len]
		copy(of[i+1:], of[i:])
		of[i] = cell{Row: r, alike: c.Alike}
	}
	of[i].Add(moved)
	return had
}

// onLeg counts an origin's samples on one leg: all, those of one class, and those of that which also share a source.
type onLeg struct{ origin, alike, twins Count }

// find returns the place of a cell among those of its origin, and their counts on its leg.
func find(of []cell, r Row, alike routeset.Dest) (at int, sums onLeg) {
	at = seek(of, r, alike)
	from := at
	for from > 0 && of[from-1].leg == r.leg {
		from--
	}
	for i := from; i < len(of) && of[i].leg == r.leg; i++ {
		c := &of[i]
		if sums.origin = sums.origin.Plus(c.Count); c.alike == alike {
			if sums.alike = sums.alike.Plus(c.Count); c.source == r.source {
				sums.twins = c.Count
			}
		}
	}
	return at, sums
}

// nearest returns the count of the nearest samples on a row's leg, among an origin's cells. It is zero if the leg has none.
func nearest(of []cell, r Row, alike routeset.Dest) (Nearness, Count) {
	switch _, sums := find(of, r, alike); {
	case sums.twins.Total() > 0:
		return Twin, sums.twins
	case sums.alike.Total() > 0:
		return SameLegAndAlike, sums.alike
	case sums.origin.Total() > 0:
		return SameLegAndOrigin, sums.origin
	}
	return SameProvider, Count{}
}
