package report

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Account is one event's work at one vantage point. It brings the ledger into line with what is believed.
type Account struct {
	e         *Report
	v         *scene.Vantage
	desk      *desk
	estimates []*Estimate
	// covered are the paths that it answers for, reported those that it claims, and traced those with a new route.
	covered, reported, traced roaring.Bitmap
	// shown are the paths that a probe has shown to have moved, and proofs those that the ledger has not had yet.
	shown  roaring.Bitmap
	proofs []routeset.Dest
	// withheld are those of the reported that the ledger has as waiting for a probe.
	withheld roaring.Bitmap
	// ceded are the paths that its sites take to have moved, and that it leaves to other events.
	ceded roaring.Bitmap
	// inherited are the paths that an earlier leader inferred to have moved, and that no part has taken over.
	inherited roaring.Bitmap
	orphans   orphans
	// vouched are the paths that their routers say have moved, and contested those that only the sites say have.
	// They put the others down to another event.
	vouched, contested, others roaring.Bitmap
	// atSite are those that a probe has found still at one of its sites.
	atSite roaring.Bitmap
	// unjudged cross a site whose samples do not speak for them: they came there later, were believed elsewhere, or show nothing beyond it.
	// Nothing says that they stayed.
	unjudged roaring.Bitmap
	// latecomers were found to cross a site after it was gathered. searched is the reading of imports that they were last looked for in.
	latecomers roaring.Bitmap
	searched   route.Time
	// unplaced are those that the sites have had no time for yet. They wait for a probe meanwhile.
	unplaced roaring.Bitmap
	// recanted are reported paths that are no longer believed to have moved, since recantedAt.
	recanted   roaring.Bitmap
	recantedAt route.Time
	// cleared are waiting paths that are believed to have stayed, since clearedAt.
	cleared   roaring.Bitmap
	clearedAt route.Time
	// stale says that beliefs have changed since the ledger was written.
	stale bool
	// wake is when it may next have something to probe, or zero if it is among those that are awake.
	wake route.Time

	stays stays
}

// Reports reports whether the account claims a path.
func (a *Account) Reports(d routeset.Dest) bool { return a.reported.Contains(uint32(d)) }

// IsShown reports whether a probe has shown that a path has moved.
func (a *Account) IsShown(d routeset.Dest) bool { return a.shown.Contains(uint32(d)) }

// IsTraced reports whether a path has its new route.
func (a *Account) IsTraced(d routeset.Dest) bool { return a.traced.Contains(uint32(d)) }

// NoteTraced says that it has, or that no trace will give it one.
func (a *Account) NoteTraced(d routeset.Dest) { a.traced.Add(uint32(d)) }

// Untraced returns the reported paths that have none.
func (a *Account) Untraced() *roaring.Bitmap { return roaring.AndNot(&a.reported, &a.traced) }

// Covers reports whether the account answers for a path.
func (a *Account) Covers(d routeset.Dest) bool { return a.covered.Contains(uint32(d)) }

// Cover answers for the paths that cross a site. If the ledger has not had that, they have yet to be checked there.
func (a *Account) Cover(crossing *roaring.Bitmap, listed bool) {
	if a.covered.Or(crossing); !listed {
		a.stays.inPlace.AndNot(crossing)
	}
	a.touch()
}

// LeaveUnjudged takes in those of them that its samples do not speak for.
func (a *Account) LeaveUnjudged(paths *roaring.Bitmap) { a.unjudged.Or(paths) }

func (a *Account) touch() {
	a.stale = true
	a.Rouse()
}

// report makes some paths the ones that the account claims.
func (a *Account) report(paths *roaring.Bitmap) {
	a.count(roaring.AndNot(paths, &a.reported), 1)
	a.count(roaring.AndNot(&a.reported, paths), -1)
	a.reported = *paths
}

func (a *Account) count(paths *roaring.Bitmap, by int) {
	for d := range routeset.Dests(paths) {
		a.claim(d, by)
	}
}

func (a *Account) claim(d routeset.Dest, by int) {
	a.v.Claim(d, by)
	a.e.CountReported(by)
}

// Prove reports a path that a probe has shown to have moved.
func (a *Account) Prove(d routeset.Dest) {
	if a.others.Contains(uint32(d)) && !a.IsTraced(d) {
		return
	}
	a.shown.Add(uint32(d))
	if a.proofs = append(a.proofs, d); a.reported.CheckedAdd(uint32(d)) {
		a.claim(d, 1)
	}
}

// Foreign reports whether another event has put a path on a route that has not been traced.
func (a *Account) Foreign(d routeset.Dest) bool {
	others := a.v.Claimed(d)
	if others > 0 && a.Reports(d) {
		others--
	}
	for _, was := range a.v.Formers(d) {
		if was.By != a.e.Footprint && !was.By.Over() {
			others--
		}
	}
	return others > 0
}

func (a *Account) release() {
	a.report(roaring.New())
	a.desk.accounts = slices.DeleteFunc(a.desk.accounts, func(o *Account) bool { return o == a })
	a.desk.doubting = slices.DeleteFunc(a.desk.doubting, func(t *Estimate) bool { return t.owner == a })
}

func (a *Account) absorb(from *Account) {
	for _, t := range from.estimates {
		t.owner = a
	}
	a.estimates, from.estimates = append(a.estimates, from.estimates...), nil
	a.covered.Or(&from.covered)
	a.covered.Or(from.unlisted())
	a.stays.inPlace.AndNot(&from.covered)
	a.shown.Or(&from.shown)
	a.unjudged.Or(&from.unjudged)
	a.inherited.Or(&from.inherited)
	a.vouched.Or(&from.vouched)
	a.orphans.waiting.Or(&from.orphans.waiting)
	a.orphans.mute.Or(&from.orphans.mute)
	a.latecomers.Or(&from.latecomers)
	a.unplaced.Or(&from.unplaced)
	a.searched = min(a.searched, from.searched)
	a.report(roaring.Or(&a.reported, &from.reported))
	for d := range routeset.Dests(&from.traced) {
		stack := a.v.Formers(d)
		if i := slices.IndexFunc(stack, func(was scene.Former) bool { return was.By == from.e.Footprint }); i >= 0 && len(stack) > 1 && a.IsTraced(d) {
			a.v.Forget(d, i)
		} else if i >= 0 {
			a.v.Reassign(d, i, a.e.Footprint)
		}
	}
	a.traced.Or(&from.traced)
	a.touch()
}

// unlisted returns the paths that have crossed the event's leads, and that the account does not answer for.
func (a *Account) unlisted() *roaring.Bitmap {
	paths := roaring.New()
	for _, lead := range event.Kept(a.e.Leads) {
		if lead.Only == "" || lead.Only == a.v.Name {
			paths.Or(a.v.CrossedSince(a.e.Began, lead.Hop))
		}
	}
	a.e.p.Worked(paths.GetCardinality() / 8)
	paths.AndNot(&a.covered)
	return paths
}

// Report returns the one that the account is part of.
func (a *Account) Report() *Report { return a.e }

// Estimates returns those of its sites. They are read-only.
func (a *Account) Estimates() []*Estimate { return a.estimates }

// Reported returns the paths that it claims. They are read-only.
func (a *Account) Reported() *roaring.Bitmap { return &a.reported }

// Shown returns those that a probe has shown to have moved. They are read-only.
func (a *Account) Shown() *roaring.Bitmap { return &a.shown }

// Traced returns those with a new route. They are read-only.
func (a *Account) Traced() *roaring.Bitmap { return &a.traced }

// Vantage returns the one whose paths these are.
func (a *Account) Vantage() *scene.Vantage { return a.v }
