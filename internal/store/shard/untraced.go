package shard

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// An incident may settle before all its paths have been traced. The rest are stored on routes that they are known to have left,
// so they show nothing of those hops, and their first change is that incident's. Their suspicions keep its ID until then.

// These stand for its round in those suspicions.
const (
	leftOnDetour = -4
	leftCutOff   = -5
)

func (r roundID) leftUntraced() bool { return r.number == leftOnDetour || r.number == leftCutOff }

// doubtUntraced suspects the paths that a round which has lasted reports, and that have had no trace since it began. It returns them.
func (a *applier) doubtUntraced(l *EventLedger, acc *account) *roaring.Bitmap {
	if l.background || l.unsettles(event.Settled, a.now) || !a.Follows(roster.ThirdVersion) {
		return roaring.New()
	}
	paths, by := acc.In(ledger.Changed, ledger.InferredChanged), roundID{l.ID, leftOnDetour}
	if paths.AndNot(routeset.Bitmap(acc.vp.Routes.MeasuredAfter(l.began - 1))); l.cuts() {
		by.number = leftCutOff
	}
	acc.vp.suspectAll(batchSuspicion{suspicion: suspicion{since: a.now, report: by}, paths: paths.Clone()})
	return paths
}

// cuts reports whether a fair share of a round's first traces lead nowhere.
func (l *EventLedger) cuts() bool {
	const enough = 32
	broken := 0
	for way := range l.Detours.Earliest(enough) {
		if way.Stop.Broken() {
			broken++
		}
	}
	return 4*broken > min(l.Detours.Len(), enough)
}

// leftBy returns the settled round, if any, that took a path off the route which was stored at a time.
func (v *VantagePoint) leftBy(d routeset.Dest, r route.Route, measured route.Time) roundID {
	if v.suspicions.has(d) {
		for _, s := range v.suspicions.of(d, r) {
			if s.report.leftUntraced() && measured <= s.since {
				return s.report
			}
		}
	}
	return roundID{}
}

// HasLeft reports whether a settled event took a path off its stored route, which is r.
func (v *VantagePoint) HasLeft(d routeset.Dest, r route.Route) bool {
	measured, _ := v.Routes.Times(d)
	return v.leftBy(d, r, measured).event != 0
}

// settledMover returns the settled event, if any, whose move a change is. A reroute explains no break.
func (v *VantagePoint) settledMover(d routeset.Dest, old *sample, next route.Route) event.ID {
	if by := v.leftBy(d, old.Route, old.At); by.number == leftCutOff || !next.Stop.Broken() {
		return by.event
	}
	return 0
}
