package shard

import (
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// afterOutage stands for a round in the suspicion that a path is still cut off. One reply from its last hop lifts it.
var afterOutage = roundID{number: -2}

// doubtReturn suspects the paths that an undone outage never probed. A repair may leave some of them dark.
func (a *applier) doubtReturn(l *EventLedger, acc *account) {
	if len(l.sites.holes) > 0 && a.Follows(roster.SecondVersion) {
		unprobed := acc.In(waiting...)
		unprobed.Or(acc.Paths(ledger.InferredChanged))
		acc.vp.suspectAll(batchSuspicion{suspicion{since: a.now, report: afterOutage}, unprobed})
	}
}

// fallsShort reports whether an import only ends in silence, on a way that is known to go further.
// Nothing has put that silence to the test, and as the path's route it would hide the path from an outage there.
func (s *State) fallsShort(vp *VantagePoint, d routeset.Dest, imported route.Route, held *sample) bool {
	return held != nil && imported.Stop == route.Gap && len(imported.Hops) < len(held.Route.Hops) &&
		alike(held.Route, imported) && s.Follows(roster.SecondVersion) && vp.reliesOn(d, held)
}

// reliesOn reports whether probes or an open outage go by a path's route. Until then imports give the same result in any order.
func (v *VantagePoint) reliesOn(d routeset.Dest, held *sample) bool {
	for l := range v.ledgersOf(d) {
		if len(l.sites.holes) > 0 {
			return true
		}
	}
	_, checked := v.Routes.Times(d)
	return held.source == routeset.Probed || checked > held.At
}
