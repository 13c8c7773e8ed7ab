package report

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Estimate is what one site believes of its paths at one vantage point. The site writes it, and the account reads it.
type Estimate struct {
	Site *scene.Site
	// Assessed says that the site has judged its paths.
	Assessed bool
	// Dests are the members, in order.
	Dests []routeset.Dest
	// Moved are the members that it reports, unsure the others that may well have moved, and mute those of them that gave no reply.
	Moved, Unsure, Mute roaring.Bitmap
	// Silenced are all the members that gave no usable reply, whatever is inferred of them.
	Silenced roaring.Bitmap

	owner *Account
}

// Includes reports whether a path is a member.
func (t *Estimate) Includes(d routeset.Dest) bool {
	_, ok := slices.BinarySearch(t.Dests, d)
	return ok
}

// AddEstimate has the account go by one more.
func (a *Account) AddEstimate(t *Estimate) { t.owner, a.estimates = a, append(a.estimates, t) }

// DropEstimate takes one out.
func (a *Account) DropEstimate(t *Estimate) {
	is := func(o *Estimate) bool { return o == t }
	a.desk.doubting, a.estimates = slices.DeleteFunc(a.desk.doubting, is), slices.DeleteFunc(a.estimates, is)
}

// Restated takes in that an estimate has been written afresh.
func (a *Account) Restated(t *Estimate) {
	k := a.desk
	if k.doubting = slices.DeleteFunc(k.doubting, func(o *Estimate) bool { return o == t }); !t.Unsure.IsEmpty() {
		k.doubting = append(k.doubting, t)
		k.doubted.Or(&t.Unsure)
	}
	a.touch()
}

// NoteDoubt takes in that an estimate has become unsure of one path.
func (a *Account) NoteDoubt(d routeset.Dest) { a.desk.doubted.Add(uint32(d)) }

// Amend has the ledger written again, since an estimate has changed.
func (a *Account) Amend() { a.stale = true }

// BelievesMoved reports whether some site reports a path.
func (a *Account) BelievesMoved(d routeset.Dest) bool {
	return slices.ContainsFunc(a.estimates, func(t *Estimate) bool { return t.Moved.Contains(uint32(d)) })
}

// TrimDoubted lets go of the doubts that have been settled.
func (p *Books) TrimDoubted() {
	for _, k := range p.desks {
		sets := make([]*roaring.Bitmap, len(k.doubting))
		for i, t := range k.doubting {
			sets[i] = &t.Unsure
		}
		k.doubted = *roaring.FastOr(sets...)
	}
}

// Expected reports whether an inquiry takes a path to be likely to have moved, and so will see to it.
func (p *Books) Expected(v *scene.Vantage, d routeset.Dest) bool {
	k := p.desks[v.Index]
	return k.doubted.Contains(uint32(d)) &&
		slices.ContainsFunc(k.doubting, func(t *Estimate) bool { return t.Unsure.Contains(uint32(d)) && !t.Mute.Contains(uint32(d)) })
}

// Open reports whether nothing has a path, or is about to.
func (a *Account) Open(d routeset.Dest) bool {
	return !a.Reports(d) && !a.v.Outdated(d) && !a.e.p.Expected(a.v, d)
}

// LeaveToEvents removes from some doubted paths those that the events will see to.
func (p *Books) LeaveToEvents(now route.Time, v *scene.Vantage, doubted *roaring.Bitmap) {
	for _, a := range p.AccountsAt(v) {
		if len(a.estimates) == 0 || now.Sub(a.e.Began) > term.Converging && a.reported.GetCardinality() <= uint64(v.Budget()) {
			continue
		}
		theirs := roaring.New()
		for _, t := range a.estimates {
			theirs.Or(&t.Moved)
		}
		// While many are still to be traced, the hops that the other traces carried over can wait.
		if theirs.AndNot(&a.traced); theirs.GetCardinality() > uint64(v.Budget()) {
			theirs.Or(roaring.AndNot(&a.traced, v.Contradicted()))
		} else if now.Sub(a.e.Began) > term.Converging {
			continue
		}
		doubted.AndNot(theirs)
	}
}
