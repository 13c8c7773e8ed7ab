package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// unspliced returns next, unless that may be the work of one trace that was under way as the path came back: it was not found
// again, and all its hops are the old route's or those of a detour that was. It then returns that detour.
func (l *EventLedger) unspliced(c course, old, next int, p proof) int {
	g := &c[next]
	if next <= old+1 || g.how != changed || g.at > g.began || next == len(c)-1 && l.ClosedAs != event.Undone {
		return next
	}
	before := l.newLeg(c[:next], old, p)
	own := func(hop route.Addr) bool {
		return hop.Answers() && !c[old].route.Crosses(hop) && !c[before].route.Crosses(hop)
	}
	if before == old || c[before].at == c[before].began || slices.ContainsFunc(g.route.Hops, own) {
		return next
	}
	return before
}
