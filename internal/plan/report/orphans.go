package report

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// An earlier leader left some paths waiting for a probe, on samples that this one never hears of.
// They go on waiting until a probe speaks for them.

// orphans are an account's paths that were left so.
type orphans struct {
	// waiting holds them all until every site has been gathered, and then those at none that are yet to be traced.
	// mute are those that gave no usable reply.
	waiting, mute roaring.Bitmap
	// sent is when they were last sent to be traced.
	sent route.Time
	// looked is the version of the ledger's account that was last searched for more.
	looked uint64
}

const orphansEvery = 10 * time.Second

func (o *orphans) recall(held *ledger.Account, unsuspected *roaring.Bitmap) {
	o.mute.Or(held.In(ledger.NoAnswer, ledger.Superseded))
	o.waiting.Or(held.In(ledger.Pending, ledger.Budget, ledger.NoAnswer, ledger.Offline, ledger.Superseded))
	o.mute.AndNot(unsuspected)
	o.waiting.AndNot(unsuspected)
}

// FindOrphans takes up the waiting paths that a ledger has, and its account has not heard of. A merge brings some that only the
// shard had listed, or all of them if the other event was never worked on here. Every decision must have been committed.
func (p *Books) FindOrphans() {
	for _, k := range p.desks {
		for _, a := range k.accounts {
			held := a.e.Ledger().Account(a.v.VantagePoint)
			if held == nil || held.Version == a.orphans.looked {
				continue
			}
			a.orphans.looked = held.Version
			unknown := held.In(ledger.Pending, ledger.Budget, ledger.Offline)
			if unknown.AndNot(&a.covered); !unknown.IsEmpty() {
				a.orphans.waiting.Or(roaring.AndNot(unknown, a.e.Ledger().Unsuspected(a.v.VantagePoint)))
				a.touch()
			}
			p.Pause()
		}
	}
}

// adoptOrphans has the paths traced that an earlier leader had at some site, and this one at none.
func (a *Account) adoptOrphans(now route.Time) {
	o, p := &a.orphans, a.e.p
	if now.Sub(o.sent) < orphansEvery {
		return
	}
	a.covered.Or(&o.waiting)
	o.sent = now
	o.waiting.And(a.v.Routes.Tracked())
	o.waiting.AndNot(&a.reported)
	for _, t := range a.estimates {
		o.waiting.AndNot(routeset.Bitmap(t.Dests))
	}
	resend := !a.e.seeker.Straying(a)
	for d := range routeset.Dests(o.waiting.Clone()) {
		if measured, _ := a.v.Routes.Times(d); measured >= p.Start && a.v.Routes.Source(d) == routeset.Probed {
			o.waiting.Remove(uint32(d))
		} else if resend && a.v.Wanted(d) {
			a.e.seeker.Stray(a, spend.Suspect{Dest: d})
		}
	}
	o.mute.And(&o.waiting)
	a.touch()
}

// HasOrphans reports whether an earlier leader left any path waiting.
func (a *Account) HasOrphans() bool { return !a.orphans.waiting.IsEmpty() }

// IsOrphan reports whether it left one so, and whether that gave it no usable reply.
func (a *Account) IsOrphan(d routeset.Dest) (waits, mute bool) {
	return a.orphans.waiting.Contains(uint32(d)), a.orphans.mute.Contains(uint32(d))
}

// IsInherited reports whether an earlier leader inferred that a path has moved, and no site has taken that over.
func (a *Account) IsInherited(d routeset.Dest) bool { return a.inherited.Contains(uint32(d)) }

// TakeOver leaves such a path to the sites, and reports whether it was one.
func (a *Account) TakeOver(d routeset.Dest) bool { return a.inherited.CheckedRemove(uint32(d)) }
