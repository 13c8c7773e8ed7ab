package shard

import (
	"iter"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// Doubt is a probe that was answered by another hop than the route has.
type Doubt struct {
	At  route.Time
	TTL int
	Hop route.Addr
}

type doubt struct {
	at  route.Time
	hop routeset.HopID
	ttl uint8
}

// doubts holds, for each path, the last mismatch at each TTL that nothing has settled. Few paths have more than one.
type doubts struct {
	latest map[routeset.Dest]doubt
	// earlier is in order of time. Its slices are never modified.
	earlier map[routeset.Dest][]doubt
}

func newDoubts() doubts { return doubts{map[routeset.Dest]doubt{}, map[routeset.Dest][]doubt{}} }

func (ds doubts) clone() doubts { return doubts{maps.Clone(ds.latest), maps.Clone(ds.earlier)} }

// of appends a path's doubts, oldest first.
func (ds doubts) of(d routeset.Dest, buf []doubt) []doubt {
	if x, ok := ds.latest[d]; ok {
		return append(append(buf, ds.earlier[d]...), x)
	}
	return buf
}

func (ds *doubts) set(d routeset.Dest, all []doubt) {
	delete(ds.earlier, d)
	if len(all) == 0 {
		if delete(ds.latest, d); len(ds.latest) == 0 {
			*ds = newDoubts() // a map never shrinks, and an event may have made it huge
		}
		return
	}
	last := len(all) - 1
	if ds.latest[d] = all[last]; last > 0 {
		ds.earlier[d] = slices.Clone(all[:last])
	}
}

func (ds *doubts) add(d routeset.Dest, x doubt) {
	all := ds.of(d, make([]doubt, 0, 4))
	if slices.ContainsFunc(all, func(o doubt) bool { return o.ttl == x.ttl && o.at > x.at }) {
		return
	}
	all = slices.DeleteFunc(all, func(o doubt) bool { return o.ttl == x.ttl })
	i := len(all)
	for i > 0 && all[i-1].at > x.at {
		i--
	}
	ds.set(d, slices.Insert(all, i, x))
}

// Doubt returns the path's latest mismatch that no later trace, or later probe of the same TTL, has settled.
func (v *VantagePoint) Doubt(d routeset.Dest) (Doubt, bool) {
	x, ok := v.notes.doubts.latest[d]
	return v.spell(x), ok
}

func (v *VantagePoint) spell(x doubt) Doubt {
	return Doubt{At: x.at, TTL: int(x.ttl), Hop: v.table.Hop(x.hop)}
}

// Doubted visits the paths that have a Doubt, in order.
func (v *VantagePoint) Doubted() iter.Seq[routeset.Dest] {
	return routeset.Dests(routeset.Bitmap(slices.Collect(maps.Keys(v.notes.doubts.latest))))
}

// Doubts returns how many paths have a Doubt.
func (v *VantagePoint) Doubts() int { return len(v.notes.doubts.latest) }

func (v *VantagePoint) raiseDoubt(d routeset.Dest, x Doubt) {
	v.notes.doubts.add(d, doubt{x.At, v.table.AddHop(x.Hop), uint8(x.TTL)})
	v.notes.unsaved = true
}

// settleDoubts drops those of a path's doubts that are settled.
func (v *VantagePoint) settleDoubts(d routeset.Dest, settled func(Doubt) bool) {
	all := v.notes.doubts.of(d, make([]doubt, 0, 4))
	if left := slices.DeleteFunc(all, func(x doubt) bool { return settled(v.spell(x)) }); len(left) < len(all) {
		v.notes.doubts.set(d, left)
		v.notes.unsaved = true
	}
}
