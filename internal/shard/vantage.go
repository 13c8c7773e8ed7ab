package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lease"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// VantagePoint is all that a shard keeps in memory of one vantage point. Its fields are read-only.
type VantagePoint struct {
	Name route.VP `cbor:"1,keyasint"`
	// Index is its place in State.VPs.
	Index  int           `cbor:"-"`
	Routes *routeset.Set `cbor:"-"`
	// Heard is when its prober was last known to be alive, and LastResult the time of its latest result.
	Heard      route.Time   `cbor:"2,keyasint,omitempty"`
	LastResult route.Time   `cbor:"3,keyasint,omitempty"`
	Lease      lease.Record `cbor:"4,keyasint"`
	// Removed vantage points have no paths. They keep their lease, so that old batches are still known.
	Removed bool `cbor:"5,keyasint,omitempty"`

	table   *routeset.Table
	ledgers []*EventLedger // the open ones with an account here, by ID
	sieves  []sieve        // one for each of those
	notes   notes

	departures departures
}

// notes say which routes are not to be trusted, and why.
type notes struct {
	doubts doubts
	// detoured paths are on a route that an open event put them on.
	detoured *roaring.Bitmap
	outdated *roaring.Bitmap
	unsaved  bool
}

// Outdated returns the paths that a closed event left with a route that is probably wrong: the detour of an
// event that was undone, or the route before one that settled while the path was only inferred or offline.
// A trace takes a path out. It is read-only.
func (v *VantagePoint) Outdated() *roaring.Bitmap { return v.notes.outdated }

// Ledgers returns the open ledgers that have an account here, by ID. It is read-only.
func (v *VantagePoint) Ledgers() []*EventLedger { return v.ledgers }

func (v *VantagePoint) mark(paths *roaring.Bitmap, d routeset.Dest) {
	v.notes.unsaved = paths.CheckedAdd(uint32(d)) || v.notes.unsaved
}

func (v *VantagePoint) unmark(paths *roaring.Bitmap, d routeset.Dest) {
	v.notes.unsaved = paths.CheckedRemove(uint32(d)) || v.notes.unsaved
}

// addVP returns a vantage point, adding it or bringing it back if need be.
func (s *State) addVP(name route.VP) *VantagePoint {
	vp := s.VP(name)
	if vp == nil {
		vp = &VantagePoint{Name: name, Index: len(s.vps), Routes: routeset.New(s.table), table: s.table}
		vp.notes = notes{doubts: newDoubts(), detoured: roaring.New(), outdated: roaring.New()}
		s.vps, s.byName[name] = append(s.vps, vp), vp
	}
	vp.Removed = false
	return vp
}

// manage applies an operator's changes to vantage points and destinations.
func (a *applier) manage(e *Entry) {
	for _, name := range e.AddVPs {
		a.addVP(name)
	}
	for _, name := range e.RemoveVPs {
		if vp := a.VP(name); vp != nil {
			a.untrack(vp, vp.Routes.Tracked().Clone())
			vp.Removed = true
		}
	}
	if e.Tracking != nil {
		a.track(e.Tracking)
	}
}

func (a *applier) track(t *Tracking) {
	var vps []*VantagePoint
	for _, name := range t.VPs {
		vps = append(vps, a.addVP(name))
	}
	if len(t.VPs) == 0 {
		vps = slices.DeleteFunc(slices.Clone(a.vps), func(vp *VantagePoint) bool { return vp.Removed })
	}
	var add, remove []routeset.Dest
	for _, dest := range t.Add {
		if dest.Answers() {
			add = append(add, a.table.AddDest(dest))
		}
	}
	for _, dest := range t.Remove {
		if d, ok := a.table.DestOf(dest); ok {
			remove = append(remove, d)
		}
	}
	for _, vp := range vps {
		for _, d := range add {
			vp.Routes.Track(d)
		}
		a.untrack(vp, routeset.Bitmap(remove))
		a.imported(vp)
	}
}

func (a *applier) untrack(vp *VantagePoint, paths *roaring.Bitmap) {
	if !paths.Intersects(vp.Routes.Tracked()) {
		return
	}
	vp.Routes.Untrack(paths)
	vp.departures.floor = max(a.now, vp.LastResult)
	for d := range vp.Doubted() {
		vp.settleDoubts(d, func(Doubt) bool { return paths.Contains(uint32(d)) })
	}
	vp.notes.detoured.AndNot(paths)
	vp.notes.outdated.AndNot(paths)
	vp.notes.unsaved = true
	for _, l := range vp.ledgers {
		a.move(l, vp, roaring.And(paths, l.Account(vp).In(waiting...)), ledger.Excluded)
	}
	a.imported(vp)
}

func (a *applier) imported(vp *VantagePoint) {
	if !slices.Contains(a.out.Imported, vp) {
		a.out.Imported = append(a.out.Imported, vp)
	}
}
