package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Home is for a path that only an earlier event's detour had brought to a round's sites. If that event has been undone,
// it returns the route from before it, and a TTL at which that shows. Otherwise the TTL is zero.
func (s *State) Home(l *EventLedger, vp *VantagePoint, d routeset.Dest) (r route.Route, ttl int) {
	if l == nil || l.sites.empty() {
		return r, 0
	}
	hosts := vp.holdings.of(nil, d, func(o *EventLedger) bool {
		return o.ClosedAs == event.Undone && l.follows(o) && o.Account(vp).State(d).Reported()
	})
	slices.SortFunc(hosts, byBeginning)
	for _, o := range hosts {
		c := vp.course(d)
		if r = c[o.oldLeg(c, proof{})].route; l.sites.telling(r) == 0 {
			if ttl = o.sites.telling(r); ttl > 0 {
				return r, ttl
			}
		}
	}
	return route.Route{}, 0
}

// telling returns the first TTL at which a route would show that it had left the sites, or zero if it crosses none.
func (s sites) telling(r route.Route) int {
	pastHole := false
	for i, hop := range r.Hops {
		if hop.Answers() && (pastHole || hasAddr(s.left, hop)) {
			return i + 1
		}
		pastHole = pastHole || hasAddr(s.holes, hop)
	}
	return 0
}
