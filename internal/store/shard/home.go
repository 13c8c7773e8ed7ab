package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Home is for a path that only an earlier event's detour had brought to a round's sites. If that event has been undone,
// it returns the route from before it.
func (s *State) Home(l *EventLedger, vp *VantagePoint, d routeset.Dest) (r route.Route, ok bool) {
	if l == nil || l.sites.empty() {
		return r, false
	}
	hosts := vp.holdings.of(nil, d, func(o *EventLedger) bool {
		return o.ClosedAs == event.Undone && l.follows(o) && o.Account(vp).State(d).Reported()
	})
	slices.SortFunc(hosts, byBeginning)
	for _, o := range hosts {
		c := vp.course(d)
		// A course keeps no leg for a closed round, so in a long flap its first may be this round's own detour.
		old := o.oldLeg(c, proof{})
		if len(c) > 1 && (c[old].began >= l.began || old == 0 && c[0].at >= l.began) {
			continue
		}
		if r = c[old].route; o.sites.crossedBy(r) && !l.sites.crossedBy(r) {
			return r, true
		}
	}
	return route.Route{}, false
}

func (s sites) crossedBy(r route.Route) bool {
	return slices.ContainsFunc(r.Hops, func(hop route.Addr) bool { return hasAddr(s.left, hop) || hasAddr(s.holes, hop) })
}
