package shard

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/watched"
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
	// Discovered is the latest time at which one of its paths may have got its first route.
	Discovered route.Time `cbor:"52,keyasint,omitempty"`
	// Removed vantage points have no paths. They keep their lease, so that old batches are still known.
	Removed bool `cbor:"5,keyasint,omitempty"`
	// Own holds the paths that began outside the common list, by an import or before the catalog recorded wants. It may be nil, and is never modified.
	Own *roaring.Bitmap `cbor:"73,keyasint,omitzero"`
	// Arrivals says when imports gave paths their first routes, oldest first. It is never modified.
	Arrivals []Arrival `cbor:"83,keyasint,omitempty"`
	// Closings may be nil.
	Closings *Closings `cbor:"95,keyasint,omitempty"`
	// Stops says when its prober was not watching, and what it is doing now.
	Stops    watched.Stops `cbor:"60,keyasint,omitzero"`
	pathGaps pathGaps

	table   *routeset.Table
	undone  *sites         // the shard's
	room    *room          // the shard's
	ledgers []*EventLedger // the open ones with an account here, by ID
	// holdings has those, and the closed ones that are in memory.
	holdings     holdings
	closing      []closingAccount
	closingSieve sieve
	// unfrozen has the paths that those have yet to freeze. claimed has all that the open ones have claimed, and some others.
	unfrozen, claimed routeset.Flag
	// flags holds those two, and the like sets of the doubts and the shelves.
	flags routeset.Flags

	notes       notes
	suspicions  suspicions
	replies     replies
	changeIndex changeIndex
	courses     listedShelf

	departures departures
	past       past
	imports    uint64

	// These begin at cluster version 2. overImported has the paths whose checked route an import has replaced,
	// and everCut those that have had a route which stops short of the one before.
	overImported, everCut pathSet
	// homecomings begin at cluster version 3.
	homecomings homecomings
	// cuts begin at cluster version 4.
	cuts cuts
	// stopped and faded are indexes, and are not stored.
	stopped, faded roaring.Bitmap
}

// notes hold the replies that contradict routes.
type notes struct {
	doubts doubts
	// These are empty once format 1 is left behind. Its detoured paths were on a route that an open event had put them on,
	// and its outdated ones on a route that a closed event had left in doubt.
	detoured, outdated *roaring.Bitmap
	unsaved            bool
}

// Ledgers returns the open ledgers that have an account here, by ID. It is read-only.
func (v *VantagePoint) Ledgers() []*EventLedger { return v.ledgers }

// Imports changes whenever paths or routes do, other than by a result. It is not stored.
func (v *VantagePoint) Imports() uint64 { return v.imports }

// addVP returns a vantage point, adding it or bringing it back if need be.
func (s *State) addVP(name route.VP) *VantagePoint {
	vp := s.VP(name)
	if vp == nil {
		vp = &VantagePoint{Name: name, Index: len(s.vps), Routes: routeset.New(s.table), table: s.table, undone: &s.undone, room: &s.room, pathGaps: newPathGaps()}
		vp.notes = notes{doubts: doubts{paths: roaring.New()}, detoured: roaring.New(), outdated: roaring.New()}
		for i, f := range [...]*routeset.Flag{
			&vp.notes.doubts.marks, &vp.suspicions.single.marks, &vp.suspicions.batched, &vp.courses.marks, &vp.cuts.marks, &vp.unfrozen, &vp.claimed,
		} {
			*f = vp.flags.Flag(i)
		}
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
		switch vp := a.VP(name); {
		case vp == nil:
		case a.mayRebuild(vp):
			a.untrack(vp, vp.Routes.Tracked().Clone())
			vp.Removed = true
		default:
			a.out.Unfinished = true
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
	removed := routeset.Bitmap(remove)
	for _, vp := range vps {
		gone := removed
		if t.sparing {
			gone = roaring.AndNot(removed, roaring.Or(vp.own(), a.numbersOf(a.lists.has(vp.Name))))
		}
		for _, d := range add {
			vp.Routes.Track(d)
		}
		if !gone.Intersects(vp.Routes.Tracked()) || a.mayRebuild(vp) {
			a.untrack(vp, gone)
		} else {
			a.out.Unfinished = true
		}
		a.imported(vp)
	}
}

// rebuiltAtOnce is the size of the trees that one entry may rebuild, which takes some 25 ms. A larger tree has an entry to itself.
const rebuiltAtOnce = 1 << 18

func (a *applier) mayRebuild(vp *VantagePoint) bool {
	size := vp.Routes.Tree().Paths()
	if a.rebuilt > 0 && a.rebuilt+size > rebuiltAtOnce && !a.format1 {
		return false
	}
	a.rebuilt += size
	return true
}

const (
	// usualSmallTree is the most paths whose tree is built by the entry that asks for it, which takes a few milliseconds.
	usualSmallTree = 1 << 15
	// A larger one is put in place by the first entry that comes refreezeTakes later.
	refreezeTakes = 500 * time.Millisecond
)

func (a *applier) refreeze(vp *VantagePoint) {
	routed := vp.Routes.Tracked().GetCardinality() - vp.Routes.Unrouted().GetCardinality()
	if int(routed) <= a.smallTree || a.format1 {
		if a.mayRebuild(vp) {
			vp.Routes.Refreeze()
		}
	} else if build := vp.Routes.StartRefreeze(a.now); build != nil {
		a.out.Chores = append(a.out.Chores, build)
	}
}

func (s *State) finishRefreezing() {
	for _, vp := range s.vps {
		vp.Routes.FinishRefreeze(s.now.Add(-refreezeTakes))
	}
}

func (a *applier) untrack(vp *VantagePoint, paths *roaring.Bitmap) {
	if !paths.Intersects(vp.Routes.Tracked()) {
		return
	}
	a.freezeAny(vp, paths)
	a.endCourses(vp, paths)
	a.keepHistory(vp, paths)
	a.recordPaths(vp, vp.Discovered)
	if vp.Routes.Untrack(paths); vp.Own != nil {
		vp.Own = roaring.AndNot(vp.Own, paths)
	}
	a.recordPaths(vp, a.now)
	vp.replies.void(paths)
	vp.overImported.drop(paths)
	vp.pauseCuts(paths)
	vp.stopped.AndNot(paths)
	vp.faded.AndNot(paths)
	for d := range routeset.Dests(roaring.And(paths, vp.Doubted())) {
		vp.settleDoubts(d, func(Doubt) bool { return true })
		vp.setSuspicions(d, nil)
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
	if vp.imports++; !slices.Contains(a.out.Imported, vp) {
		a.out.Imported = append(a.out.Imported, vp)
	}
}
