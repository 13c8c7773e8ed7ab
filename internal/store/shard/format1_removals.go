package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Format 1 left the last route of a removed path only in the rows, which applying an entry may not read.
// So the leader looks it up, and puts it in any entry that has a trace which may be older.

// LastRoute is the place of that route in its path's history.
type LastRoute struct {
	VP     route.VP   `cbor:"1,keyasint"`
	Dest   route.Addr `cbor:"2,keyasint"`
	At     route.Time `cbor:"3,keyasint"`
	Tier   uint8      `cbor:"4,keyasint"`
	Weight uint64     `cbor:"5,keyasint"`
}

// Dated names a trace.
type Dated struct {
	VP   route.VP
	Dest route.Addr
	At   route.Time
}

// Traces lists those that the entry would store.
func (e *Entry) Traces() (all []Dated) {
	for _, save := range e.Saves {
		for _, r := range save.Batch.Results {
			if r.Trace != nil {
				all = append(all, Dated{save.VP, r.Dest, r.At})
			}
		}
	}
	for _, r := range e.Records {
		all = append(all, Dated{r.VP, r.Dest, r.Trace.At})
	}
	if len(e.Pack) == 0 {
		return all
	}
	if pack, err := routepack.Decode(e.Pack); err == nil { // a bad one is refused when it is applied
		for _, p := range pack.Paths {
			all = append(all, Dated{pack.VP, p.Dest, p.At})
		}
	}
	return all
}

// HasRows1 reports whether any history of format 1 is left. Entries need no LastRoutes otherwise.
func (s *State) HasRows1() bool { return len(s.days) > 0 && (s.format1 || s.days[0] <= s.lastDay1) }

// LastRoutes returns what an entry with some traces must be told.
func (s *State) LastRoutes(traces []Dated) (found []LastRoute, err error) {
	unknown := map[*VantagePoint]*roaring.Bitmap{}
	for _, t := range traces {
		vp := s.VP(t.VP)
		d, known := s.table.DestOf(t.Dest)
		if vp == nil || !known || !s.format1 && t.At > vp.past.upgraded {
			continue
		}
		// A route in memory, or one noted at a later removal, may itself be older than the last.
		measured, _ := vp.Routes.Times(d)
		if t.At < max(measured, vp.past.dropped.of[d].at) {
			continue
		}
		if measured == 0 || s.lagging(vp).Contains(uint32(d)) {
			if unknown[vp] == nil {
				unknown[vp] = roaring.New()
			}
			unknown[vp].Add(uint32(d))
		}
	}
	for vp, paths := range unknown {
		err := s.timelines(vp, slices.Collect(routeset.Dests(paths)), reading{}, func(d routeset.Dest, line timeline) {
			if p := line.at(routeset.MaxTime); p != nil {
				last := placeOf(&p.sample)
				found = append(found, LastRoute{vp.Name, s.table.Addr(d), last.at, uint8(last.tier), last.weight})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

func (a *applier) noteLastRoutes(routes []LastRoute) {
	for _, r := range routes {
		vp := a.VP(r.VP)
		d, known := a.table.DestOf(r.Dest)
		if last := (place{r.At, tier(r.Tier), r.Weight}); vp != nil && known && vp.past.dropped.of[d].compare(last) < 0 {
			vp.past.dropped.set(d, mark{last, a.today(r.At)})
		}
	}
}

// laggards are what lagging found. Only an entry of format 1 can add one, so version is zero once that is left behind.
type laggards struct {
	paths   *roaring.Bitmap
	version uint64
}

// lagging returns the paths to which format 1 itself gave an older route than they had lost. Their route in memory
// does not tell of later times. It is read-only, and only a vantage point's first call reads rows.
func (s *State) lagging(vp *VantagePoint) *roaring.Bitmap {
	if !s.HasRows1() {
		return roaring.New()
	}
	var version uint64
	if s.format1 {
		version = s.version
	}
	if found := vp.past.lagging.Load(); found != nil && found.version == version {
		return found.paths
	}
	paths := roaring.New()
	for _, day := range s.days {
		if day > s.lastDay1 && !s.format1 {
			break
		}
		err := s.scan(pathKey(day, vp, 0), pathKey(day, vp, routeset.Dest(s.table.Dests())), func(key, value []byte) error {
			lags, err := s.outdoes(vp, key, value)
			if lags {
				paths.Add(uint32(destOfKey(key)))
			}
			return err
		})
		if err != nil {
			return vp.routed() // reading those will report it
		}
	}
	vp.past.lagging.Store(&laggards{paths, version})
	return paths
}

// outdoes reports whether a row has a route that is later than its path's, or another of the same time.
func (s *State) outdoes(vp *VantagePoint, key, value []byte) (bool, error) {
	kind, at := kindAndTime(key)
	measured, _ := vp.Routes.Times(destOfKey(key))
	switch {
	case kind == asideRow || measured == 0:
		return false, nil
	case kind == witnessed || kind != lateRow && at != measured: // only a late row can have a later route beside it
		return at > measured, nil
	}
	r, err := s.decodeRow(key, value, false)
	held := currentOf(vp, destOfKey(key))
	later := func(o *sample) bool {
		return o != nil && (o.At > held.At || o.At == held.At && !o.Route.Equal(held.Route))
	}
	return later(&r.sample) || later(r.beside), err
}
