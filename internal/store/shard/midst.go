package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A route that was traced in the midst of an event may be its detour though no change shows that: it may be the path's first,
// or a stale import or an earlier round may have had it there already. So an undo doubts every hop of each such route.
// Only a Changed path is spared, since its old route says which hops to doubt. If that may be its first, it must have been traced changing.

// doubtTraced casts that doubt for a round that is being undone now. A background event's goes only for its own destinations.
func (s *State) doubtTraced(l *EventLedger) {
	dests := l.ownDests()
	for _, vp := range s.vps {
		paths := roaring.New()
		for d := range routeset.Dests(dests) {
			if measured, _ := vp.Routes.Times(d); measured >= l.earliest() {
				paths.Add(uint32(d))
			}
		}
		if !l.background {
			paths = routeset.Bitmap(vp.Routes.MeasuredAfter(l.earliest() - 1))
		}
		spared := l.Account(vp).Paths(ledger.Changed)
		if vp.Discovered >= l.began {
			spared = roaring.And(spared, &vp.courses.paths)
		}
		paths.AndNot(spared)
		vp.suspectAll(batchSuspicion{suspicion: suspicion{since: s.now.Add(traceSpan)}, paths: paths})
	}
}

// doubtDiscovered casts it too on the routes through a detour's hops that were found before the round's first sign.
// While few paths have a route, that sign may come long after the cause.
func (s *State) doubtDiscovered(l *EventLedger, joined []route.Addr) {
	since := l.began.Add(-event.SettleAfter)
	for _, vp := range s.vps {
		if len(joined) == 0 || vp.Discovered < since {
			continue
		}
		var paths []routeset.Dest
		for d := range routeset.Dests(vp.Routes.Through(joined...)) {
			if measured, _ := vp.Routes.Times(d); measured >= since && vp.Routes.Source(d) == routeset.Probed {
				paths = append(paths, d)
			}
		}
		unproven := routeset.Bitmap(paths)
		unproven.AndNot(l.Account(vp).Paths(ledger.Changed))
		vp.suspectAll(batchSuspicion{suspicion: suspicion{since: s.now.Add(traceSpan)}, paths: unproven})
	}
}

// recastTraced casts it on a trace that is saved after the undo. r is the stored route.
func (s *State) recastTraced(vp *VantagePoint, d routeset.Dest, r route.Route, traced route.Time) {
	for _, l := range s.closedSince(traced.Add(-traceSpan)) {
		if l.inMidst(traced) && (l.Account(vp).State(d) != ledger.Changed || vp.Discovered >= l.began && !vp.courses.has(d)) && (!l.background || l.reportsDest(d)) {
			vp.suspect(d, r, suspicion{since: l.ClosedAt.Add(traceSpan)}.on(r))
		}
	}
}

// inMidst reports whether a closed round's end casts that doubt on a trace that did not come after it.
func (l *EventLedger) inMidst(traced route.Time) bool {
	return l.unsettled() && traced >= l.earliest()
}

// importedInMidst reports whether some round's end may cast it on another tool's trace.
func (s *State) importedInMidst(traced route.Time) bool {
	return slices.ContainsFunc(s.closedSince(traced.Add(-traceSpan)), func(l *EventLedger) bool { return l.inMidst(traced) })
}
