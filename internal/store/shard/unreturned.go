package shard

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// An event is undone when a sample of its paths is back. A repair may leave any of the others dark, or on the detour.

// These stand for a round in the suspicion that a path has not come back. It needs no trace.
var (
	// afterOutage is lifted by a reply from the path's last hop.
	afterOutage = roundID{number: -2}
	// afterDetour is lifted by one from each of the round's sites that it crosses.
	afterDetour = roundID{number: -3}
)

func (r roundID) awaitsReturn() bool { return r == afterOutage || r == afterDetour }

// doubtReturn suspects the paths that an undone round never probed.
func (a *applier) doubtReturn(l *EventLedger, acc *account) {
	if l.sites.empty() || !a.Follows(roster.SecondVersion) {
		return
	}
	b := batchSuspicion{suspicion: suspicion{since: a.now, report: afterOutage}, paths: acc.inDoubt()}
	if b.paths.Or(acc.Paths(ledger.InferredChanged)); len(l.sites.holes) == 0 {
		b.report, b.sites = afterDetour, l.sites.left
	}
	acc.vp.suspectAll(b)
}

// on returns the suspicion on one of the batch's routes. All of one that crosses none of its sites is in question.
func (b *batchSuspicion) on(r route.Route) suspicion {
	s := b.suspicion
	for i, hop := range r.Hops {
		if hasAddr(b.sites, hop) {
			s.ttls.Add(i + 1)
		}
	}
	if s.ttls == 0 {
		return s.on(r)
	}
	return s
}

// DoubtedApart returns Doubted in two parts. The unprobed paths are in question only because no probe has found them back from a detour.
func (v *VantagePoint) DoubtedApart() (doubted, unprobed *roaring.Bitmap) {
	doubted, unprobed = v.doubtedSingly(), roaring.New()
	for _, b := range v.suspicions.batches {
		if b.report == afterDetour {
			unprobed.Or(b.paths)
		} else {
			doubted.Or(b.paths)
		}
	}
	unprobed.AndNot(doubted)
	return doubted, unprobed
}
