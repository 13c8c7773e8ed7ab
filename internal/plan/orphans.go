package plan

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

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
}

const orphansEvery = 10 * time.Second

func (o *orphans) recall(held *ledger.Account, unsuspected *roaring.Bitmap) {
	o.mute.Or(held.In(ledger.NoAnswer, ledger.Superseded))
	o.waiting.Or(held.In(ledger.Pending, ledger.Budget, ledger.NoAnswer, ledger.Offline, ledger.Superseded))
	o.mute.AndNot(unsuspected)
	o.waiting.AndNot(unsuspected)
}

// inheritDoubts starts from what the event already doubts.
func (t *part) inheritDoubts() {
	if t.orphans.waiting.IsEmpty() {
		return
	}
	for i, d := range t.dests {
		g := t.group(int32(i))
		if !t.orphans.waiting.Contains(uint32(d)) || !t.marks[i].open() || g.standing == inferredMoved {
			continue
		}
		if g.standing, g.doubted = inDoubt, true; t.orphans.mute.Contains(uint32(d)) {
			t.set(int32(i), silent)
			t.unclear = append(t.unclear, int32(i))
		}
	}
	t.restate()
}

// adoptOrphans has the paths traced that an earlier leader had at some site, and this one at none.
func (a *account) adoptOrphans(now route.Time) {
	o, p := &a.orphans, a.e.p
	if now.Sub(o.sent) < orphansEvery {
		return
	}
	a.covered.Or(&o.waiting)
	o.sent = now
	o.waiting.And(a.v.Routes.Tracked())
	o.waiting.AndNot(&a.reported)
	for _, t := range a.parts {
		o.waiting.AndNot(routeset.Bitmap(t.dests))
	}
	resend := len(a.canvass.strays) == 0
	for d := range routeset.Dests(o.waiting.Clone()) {
		if measured, _ := a.v.Routes.Times(d); measured >= p.start && a.v.Routes.Source(d) == routeset.Probed {
			o.waiting.Remove(uint32(d))
		} else if resend && p.wanted(a.v, d) {
			a.stray(suspect{dest: d})
		}
	}
	o.mute.And(&o.waiting)
	a.touch()
}
