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
// Until a prober has reported, no outage can be missed, and imports give the same result in any order.
func (s *State) fallsShort(vp *VantagePoint, imported route.Route, held *sample) bool {
	return held != nil && (held.source == routeset.Probed || vp.LastResult != 0) && imported.Stop == route.Gap && len(imported.Hops) < len(held.Route.Hops) &&
		alike(held.Route, imported) && s.Follows(roster.SecondVersion)
}
