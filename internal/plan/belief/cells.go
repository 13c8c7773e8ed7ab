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

func (cs *cells) add(r Row, c atlas.Class, moved bool) {
	s := cs.origins[c.Origin]
	of := cs.all[s.start:][:s.len]
	i := seek(of, r, c.Alike)
	if i == len(of) || of[i].Row != r || of[i].alike != c.Alike {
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
}

// nearest returns the count of the nearest samples on a row's leg, among an origin's cells. It is zero if the leg has none.
func nearest(of []cell, r Row, alike routeset.Dest) (Nearness, Count) {
	at := seek(of, r, alike)
	if at < len(of) && of[at].Row == r && of[at].alike == alike {
		return Twin, of[at].Count
	}
	var sum Count
	lo, hi := at, at
	for _, n := range [...]Nearness{SameLegAndAlike, SameLegAndOrigin} {
		near := func(c *cell) bool { return c.leg == r.leg && (c.alike == alike || n == SameLegAndOrigin) }
		for ; lo > 0 && near(&of[lo-1]); lo-- {
			sum = sum.Plus(of[lo-1].Count)
		}
		for ; hi < len(of) && near(&of[hi]); hi++ {
			sum = sum.Plus(of[hi].Count)
		}
		if lo < hi {
			return n, sum
		}
	}
	return SameProvider, Count{}
}
