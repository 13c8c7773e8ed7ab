package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Doubt is a probe that was answered by another hop than the route has.
type Doubt struct {
	At  route.Time
	TTL int
	Hop route.Addr
	// Manner is known only of a check.
	Manner probe.Manner
}

type doubt struct {
	at     route.Time
	hop    routeset.HopID
	ttl    uint8
	manner probe.Manner
	// several is set on a path's latest, while it is held, if there are earlier ones.
	several bool
}

// packManner puts a manner above a TTL, where format 1 has zeros.
func packManner(ttl int, m probe.Manner) uint64 { return uint64(m)<<8 | uint64(ttl) }

func unpackManner(n uint64) (ttl uint8, m probe.Manner) { return uint8(n), probe.Manner(n >> 8) }

// doubts holds, for each path, the last mismatch at each TTL that nothing has settled. Few paths have more than one.
type doubts struct {
	latest routeset.Map[doubt]
	// earlier is in order of time. Its slices are never modified.
	earlier routeset.Map[[]doubt]
	paths   *roaring.Bitmap
	marks   routeset.Flag // the same, for asking about one
}

// clone returns a copy that is good only for encoding.
func (ds *doubts) clone() doubts {
	return doubts{latest: ds.latest.Clone(), earlier: ds.earlier.Clone(), paths: ds.paths.Clone()}
}

// of appends a path's doubts, oldest first.
func (ds *doubts) of(d routeset.Dest, buf []doubt) []doubt {
	if !ds.marks.Has(d) {
		return buf
	}
	return ds.held(d, buf)
}

// held is of for a path that has some.
func (ds *doubts) held(d routeset.Dest, buf []doubt) []doubt {
	x, _ := ds.latest.Get(d)
	if x.several {
		earlier, _ := ds.earlier.Get(d)
		buf, x.several = append(buf, earlier...), false
	}
	return append(buf, x)
}

func (ds *doubts) set(d routeset.Dest, all []doubt) {
	was, had := ds.latest.Get(d)
	if was.several {
		ds.earlier.Delete(d)
	}
	if ds.marks.Set(d, len(all) > 0); len(all) == 0 {
		ds.paths.Remove(uint32(d))
		ds.latest.Delete(d)
		return
	}
	if !had {
		ds.paths.Add(uint32(d))
	}
	x, earlier := all[len(all)-1], all[:len(all)-1]
	if x.several = len(earlier) > 0; x.several {
		ds.earlier.Set(d, append([]doubt(nil), earlier...))
	}
	ds.latest.Set(d, x)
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
	if !v.notes.doubts.marks.Has(d) {
		return Doubt{}, false
	}
	x, ok := v.notes.doubts.latest.Get(d)
	return v.spell(x), ok
}

func (v *VantagePoint) spell(x doubt) Doubt {
	return Doubt{At: x.at, TTL: int(x.ttl), Hop: v.table.Hop(x.hop), Manner: x.manner}
}

// Contradicted returns the paths that have a Doubt. It is read-only, and good until the next entry.
func (v *VantagePoint) Contradicted() *roaring.Bitmap { return v.notes.doubts.paths }

func (v *VantagePoint) raiseDoubt(d routeset.Dest, x Doubt) {
	v.notes.doubts.add(d, doubt{at: x.At, hop: v.table.AddHop(x.Hop), ttl: uint8(x.TTL), manner: x.Manner})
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
