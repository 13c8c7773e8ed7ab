package shard

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Lists says how some vantage points' destinations differ from the common list. Each address is stored once.
type Lists struct {
	Addrs []route.Addr       `cbor:"1,keyasint,omitempty"`
	Of    map[route.VP]*List `cbor:"2,keyasint,omitempty"`

	places map[route.Addr]uint32
}

// List holds places in Addrs.
type List struct {
	Has   *roaring.Bitmap `cbor:"1,keyasint"`
	Lacks *roaring.Bitmap `cbor:"2,keyasint"`
	// Own are those of Has that are in the vantage point's Own.
	Own *roaring.Bitmap `cbor:"4,keyasint"`
	// Removed were taken from it, but may have been imported since. Those that have a route stay.
	Removed *roaring.Bitmap `cbor:"5,keyasint,omitempty"`
	// Only says that it has no more of the common list than that.
	Only bool `cbor:"3,keyasint,omitempty"`
	// NoOthers says that it has no more outside the common list than that.
	NoOthers bool `cbor:"6,keyasint,omitempty"`
	// Rest says that it has all of the common list that is not in Lacks or Removed.
	Rest bool `cbor:"8,keyasint,omitempty"`
	// KeepOwn exempts from NoOthers the paths that no want began.
	KeepOwn bool `cbor:"9,keyasint,omitempty"`
}

// NewLists returns lists that say nothing yet of some vantage points.
func NewLists(vps []route.VP) *Lists {
	l := &Lists{Of: map[route.VP]*List{}, places: map[route.Addr]uint32{}}
	for _, name := range vps {
		l.Of[name] = &List{Has: roaring.New(), Lacks: roaring.New(), Own: roaring.New()}
	}
	return l
}

func (l *Lists) place(dest route.Addr) uint32 {
	place, known := l.places[dest]
	if !known {
		place = uint32(len(l.Addrs))
		l.places[dest], l.Addrs = place, append(l.Addrs, dest)
	}
	return place
}

// Remove says that a destination was once taken from one of those.
func (l *Lists) Remove(vp route.VP, dest route.Addr) {
	if l.Of[vp].Removed == nil {
		l.Of[vp].Removed = roaring.New()
	}
	l.Of[vp].Removed.Add(l.place(dest))
}

// Set says whether one of those has a destination, and may add that it is its own.
func (l *Lists) Set(vp route.VP, dest route.Addr, has, own bool) {
	place := l.place(dest)
	in, out := l.Of[vp].Has, l.Of[vp].Lacks
	if !has {
		in, out = out, in
	}
	in.Add(place)
	if out.Remove(place); own {
		l.Of[vp].Own.Add(place)
	}
}

func (l *Lists) addrs(places *roaring.Bitmap) (list []route.Addr) {
	for place := range roaring.Values(places) {
		list = append(list, l.Addrs[place])
	}
	return list
}

// has may be asked of nil.
func (l *Lists) has(vp route.VP) []route.Addr {
	if l == nil || l.Of[vp] == nil {
		return nil
	}
	return l.addrs(l.Of[vp].Has)
}

// Owns reports whether a place is in Own.
func (l *List) Owns(place int) bool { return l.Own != nil && l.Own.ContainsInt(place) }

// Lists describes vantage points, given whether each has most of the common list, which the shard must know.
// Their parts of that list are whole. The others may take so many more addresses, and one that does not fit is left out.
func (s *State) Lists(mostly map[route.VP]bool, most uint64) *Lists {
	names, used := slices.Sorted(maps.Keys(mostly)), roaring.New()
	l := NewLists(names)
	for name, list := range l.Of {
		if tracked := s.VP(name).Routes.Tracked(); mostly[name] {
			list.Lacks = roaring.AndNot(s.origin.Common, tracked)
		} else {
			list.Has, list.Only = roaring.And(s.origin.Common, tracked), true
		}
		used = roaring.FastOr(used, list.Has, list.Lacks)
	}
	most += used.GetCardinality()
	fit := func(name route.VP, paths *roaring.Bitmap) bool {
		if used.OrCardinality(paths) > most {
			return false
		}
		used.Or(paths)
		l.Of[name].Has.Or(paths)
		return true
	}
	for _, name := range names {
		l.Of[name].NoOthers = fit(name, roaring.AndNot(s.VP(name).Routes.Tracked(), s.origin.Common))
	}
	for _, name := range names {
		list := l.Of[name]
		list.NoOthers = fit(name, s.VP(name).own()) && list.NoOthers
		list.Own = roaring.And(list.Has, s.VP(name).own())
	}
	l.renumber(s.table, used)
	return l
}

// renumber turns lists that hold a table's numbers, all of them in used, into lists of places. Set cannot add to the result.
func (l *Lists) renumber(table *routeset.Table, used *roaring.Bitmap) {
	if l.places = nil; used.IsEmpty() {
		return
	}
	places := make([]uint32, used.Maximum()+1)
	for d := range routeset.Dests(used) {
		places[d], l.Addrs = uint32(len(l.Addrs)), append(l.Addrs, table.Addr(d))
	}
	placesOf := func(dests *roaring.Bitmap) *roaring.Bitmap {
		all := dests.ToArray()
		for i, d := range all {
			all[i] = places[d]
		}
		return roaring.BitmapOf(all...)
	}
	for _, list := range l.Of {
		list.Has, list.Lacks, list.Own = placesOf(list.Has), placesOf(list.Lacks), placesOf(list.Own)
	}
}

// relist removes no path outside the common list without NoOthers, since the shard's copy may know of more than the lists do.
func (a *applier) relist(l *Lists, common []route.Addr) {
	for _, name := range slices.Sorted(maps.Keys(l.Of)) {
		list := l.Of[name]
		has, unwanted := l.addrs(list.Has), roaring.And(a.origin.Common, a.numbersOf(l.addrs(list.Lacks)))
		if a.track(&Tracking{VPs: []route.VP{name}, Add: has}); list.Only {
			unwanted = roaring.AndNot(a.origin.Common, a.numbersOf(has))
		}
		if list.Rest {
			a.track(&Tracking{VPs: []route.VP{name}, Add: common})
		}
		if list.NoOthers {
			kept := roaring.Or(a.origin.Common, a.numbersOf(has))
			if list.KeepOwn {
				kept.Or(a.VP(name).own())
			}
			unwanted.Or(roaring.AndNot(a.VP(name).Routes.Tracked(), kept))
		}
		if list.Removed != nil {
			unwanted.Or(roaring.FastAnd(a.origin.Common, a.numbersOf(l.addrs(list.Removed)), a.VP(name).Routes.Unrouted()))
		}
		if a.untrack(a.VP(name), unwanted); list.NoOthers && !list.KeepOwn {
			a.VP(name).Own = nil // the copy's may have been removed, and wanted since
		}
		if vp := a.VP(name); list.Own != nil && !list.Own.IsEmpty() {
			vp.Own = roaring.Or(vp.own(), roaring.And(vp.Routes.Tracked(), a.numbersOf(l.addrs(list.Own))))
		}
	}
}
