package report

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// TakePaths takes over the paths of some sites that were another event's, with their states and proofs.
// The ledger hears of the sites in the same update, so that a new leader knows which event has the paths.
func (e *Report) TakePaths(from *Report, sites []*scene.Site) {
	u := shard.EventUpdate{ID: e.ID, Round: e.Round, Began: e.Began, Missing: e.written.missing}
	addSites(&u, sites)
	for _, was := range from.accounts {
		if passed := e.Account(was.v).takeOver(was, sites); !passed.IsEmpty() {
			u.Moves = append(u.Moves, shard.Move{VP: was.v.Name, Paths: passed, From: from.ID})
		}
		e.p.Pause()
	}
	e.established, from.written.sites = e.established || from.established, 0
	e.p.Decisions.Events = append(e.p.Decisions.Events, u)
}

// takeOver returns the paths that pass from another account. One that both events have moved stays there too.
func (a *Account) takeOver(from *Account, sites []*scene.Site) (passed *roaring.Bitmap) {
	for _, t := range from.estimates {
		if t.Site.Footprint() == a.e.Footprint {
			a.AddEstimate(t)
		}
	}
	from.estimates = slices.DeleteFunc(from.estimates, func(t *Estimate) bool { return t.owner == a })
	own, moved := a.pathsAt(sites, from.e.Began)
	theirs, kept := from.pathsAt(from.e.Sites(), from.e.Began)
	own.And(&from.covered)
	a.sortTraced(from, moved, kept)
	own.Or(moved)

	gone := roaring.AndNot(own, roaring.Or(theirs, kept))
	passed = roaring.Or(gone, roaring.And(roaring.AndNot(moved, kept), &from.reported))
	both := roaring.And(roaring.AndNot(moved, passed), &from.shown)
	a.covered.Or(own)
	a.unjudged.Or(roaring.And(own, &from.unjudged))
	a.unplaced.Or(roaring.And(own, &from.unplaced))
	from.covered.AndNot(gone)
	for _, set := range [][2]*roaring.Bitmap{
		{&a.shown, &from.shown}, {&a.traced, &from.traced}, {&a.inherited, &from.inherited}, {&a.stays.inPlace, &from.stays.inPlace},
		{&a.orphans.waiting, &from.orphans.waiting}, {&a.orphans.mute, &from.orphans.mute},
	} {
		set[0].Or(roaring.And(set[1], passed))
		set[1].AndNot(passed)
	}
	a.report(roaring.Or(&a.reported, roaring.And(&from.reported, passed)))
	from.report(roaring.AndNot(&from.reported, passed))
	from.proofs = slices.DeleteFunc(from.proofs, func(d routeset.Dest) bool {
		if passed.Contains(uint32(d)) {
			a.proofs = append(a.proofs, d)
		}
		return passed.Contains(uint32(d))
	})
	for d := range routeset.Dests(both) {
		a.Prove(d)
	}
	a.takeDetours(from, passed)
	a.touch()
	from.touch()
	return passed
}

// pathsAt returns the paths that have crossed some sites since a time, and those of them that the account's estimates report.
func (a *Account) pathsAt(sites []*scene.Site, since route.Time) (crossing, moved *roaring.Bitmap) {
	crossing, moved = roaring.New(), roaring.New()
	for _, q := range sites {
		if q.Cell.Wide() && (q.Cell.Only == "" || q.Cell.Only == a.v.Name) {
			crossing.Or(a.v.CrossedSince(since, q.Cell.Hop))
		}
	}
	for _, t := range a.estimates {
		crossing.Or(routeset.Bitmap(t.Dests))
		moved.Or(&t.Moved)
	}
	return crossing, moved
}

// sortTraced adds the paths that another account has taken for their marks alone to its own, or to this one's if only its keys fit.
func (a *Account) sortTraced(from *Account, own, theirs *roaring.Bitmap) {
	p := a.e.p
	for d := range routeset.Dests(roaring.AndNot(&from.shown, roaring.Or(own, theirs))) {
		var marks []cause.Mark
		if c, _, ok := from.detour(d); ok {
			marks = c.MarksIn(c.Zones)
		}
		fits := func(e *Report) bool {
			_, ok := cause.Opens(e.Keys(), marks, p.Table.Addr(d), p.Atlas.Class(d).Origin)
			return ok
		}
		if fits(a.e) && !fits(from.e) {
			own.Add(uint32(d))
		} else {
			theirs.Add(uint32(d))
		}
	}
}

// detour returns the change by which a path was traced onto the event's detour, and its place among the path's former routes.
func (a *Account) detour(d routeset.Dest) (c scene.Change, i int, ok bool) {
	stack := a.v.Formers(d)
	if i = slices.IndexFunc(stack, func(was scene.Former) bool { return was.By == a.e.Footprint }); i < 0 {
		return c, i, false
	}
	c = scene.Change{Path: scene.Path{V: a.v, Dest: d}, Old: stack[i].From, New: a.v.Stored(d)}
	if i+1 < len(stack) {
		c.New = stack[i+1].From
	}
	c.Zones = route.Diff(c.Old, c.New)
	return c, i, true
}

// takeDetours makes the event the mover of some paths that another had traced, and learns its new routes from the first few.
func (a *Account) takeDetours(from *Account, paths *roaring.Bitmap) {
	lessons := 64
	for d := range routeset.Dests(paths) {
		if a.Reports(d) {
			a.e.NoteMoved(d)
		}
		c, i, ok := from.detour(d)
		if !ok {
			continue
		}
		a.v.Reassign(d, i, a.e.Footprint)
		if lessons--; lessons >= 0 && len(c.Zones) > 0 {
			a.e.CountLesson(c.Spell())
			a.e.Routes().Saw(a.v.VantagePoint, d, c.Old, c.New)
		}
	}
}
