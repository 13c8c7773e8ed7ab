package report

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Vouch has a path reported because its router says that it has moved, and probes of others that it named have borne that out.
func (a *Account) Vouch(d routeset.Dest) {
	if a.vouched.CheckedAdd(uint32(d)) {
		a.covered.Add(uint32(d))
		a.stale = true
	}
}

// Disavow leaves such a path to the sites.
func (a *Account) Disavow(d routeset.Dest) { a.stale = a.vouched.CheckedRemove(uint32(d)) || a.stale }

// NoteAtSite takes in that a probe has found a path still at a site. That beats a router's word.
func (a *Account) NoteAtSite(d routeset.Dest) {
	a.atSite.Add(uint32(d))
	a.Disavow(d)
}

// WasAtSite reports whether one has.
func (a *Account) WasAtSite(d routeset.Dest) bool { return a.atSite.Contains(uint32(d)) }

// Vouches reports whether a path is one.
func (a *Account) Vouches(d routeset.Dest) bool { return a.vouched.Contains(uint32(d)) }

// Voucher returns the latest event's account that vouches for a path, if any does.
func (p *Books) Voucher(v *scene.Vantage, d routeset.Dest) (latest *Account) {
	for _, a := range p.AccountsAt(v) {
		if a.Vouches(d) {
			latest = a
		}
	}
	return latest
}

// Contest overrules the sites, in place of the last call. Routers have not named the contested paths, which wait for
// their own probes. They have put the others down to another event, so that their leaving a site proves nothing.
func (a *Account) Contest(contested, others *roaring.Bitmap) {
	if !a.contested.Equals(contested) || !a.others.Equals(others) {
		a.contested, a.others, a.stale = *contested, *others, true
	}
}

// EndContest leaves all of those to their own probes.
func (a *Account) EndContest() {
	if !a.others.IsEmpty() {
		a.Contest(roaring.Or(&a.contested, &a.others), roaring.New())
	}
}

// IsAnothers reports whether a path has been put down to another event.
func (e *Report) IsAnothers(o scene.Path) bool {
	return o.V.Index < len(e.accounts) && e.accounts[o.V.Index].others.Contains(uint32(o.Dest))
}

// heedRouters amends what the sites believe.
func (a *Account) heedRouters(moved, unsure *roaring.Bitmap) {
	if !a.contested.IsEmpty() {
		unsure.Or(roaring.And(moved, &a.contested))
		moved.AndNot(&a.contested)
	}
	if !a.vouched.IsEmpty() {
		moved.Or(&a.vouched)
	}
}
