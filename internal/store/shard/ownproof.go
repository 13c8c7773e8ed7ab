package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// ownProof is freshProof for a probe that the path's own prober sent, and that was answered. Imports and silence prove nothing,
// nor does a per-packet balancer's other way.
func (s *State) ownProof(l *EventLedger, vp *VantagePoint, d routeset.Dest, c course) (proof, bool) {
	p, ok := l.freshProof(vp, d, c)
	if !ok || !s.Follows(roster.SecondVersion) {
		return p, ok
	}
	old, first, varies := c.inForce(p.before), c.inForce(p.seen.At), s.variesAt(vp)
	tells := func(x Doubt) bool { return x.At != 0 && !otherWay(c[old].route, x.TTL, x.Hop, varies) }
	if p.seen.TTL != 0 {
		return p, tells(p.seen)
	}
	for i, g := range c[first : max(l.newLeg(c, old, p), first)+1] {
		at := max(g.began, p.seen.At)
		if g.how.foreign() {
			at = g.at // the prober may have found the same since
		}
		own := !g.how.foreign()
		if at > g.began {
			own = !vp.datedByImport(d, c, first+i)
		}
		if own && showsMove(c[old].route, g.route, varies) && !s.onlyEarlier(l, g) {
			return proof{before: p.before, seen: Doubt{At: at}}, true
		}
	}
	p.seen = vp.dissent(d, c[old].route, max(l.began, p.before))
	return p, tells(p.seen)
}

// onlyEarlier reports whether a leg is an earlier event's detour, on which the path has yet to leave one of the round's sites.
func (s *State) onlyEarlier(l *EventLedger, g leg) bool {
	o := s.Event(g.event)
	return o != nil && l.follows(o) && slices.ContainsFunc(g.route.Hops, func(hop route.Addr) bool { return l.HasSite(hop, false) })
}

// showsMove reports whether a trace differs from the old route by more than rations and balancers explain.
func showsMove(old, r route.Route, varies func(route.Addr) bool) bool {
	return !old.Equal(r) && !onlySilent(old, r, varies) && !onlyBalanced(old, r, varies)
}

// onlyBalanced reports whether two routes differ only between a balancer's choice and the hop at which its ways join.
func onlyBalanced(old, r route.Route, varies func(route.Addr) bool) bool {
	zones := route.Diff(old, r)
	return len(zones) > 0 && !slices.ContainsFunc(zones, func(z route.Zone) bool { return !onlyVaries(z, varies) })
}

// onlySilent reports whether routers that had run out of replies would make the old route look like the new.
// They cannot silence a destination, so its silence counts if some hop answered.
func onlySilent(old, r route.Route, varies func(route.Addr) bool) bool {
	if r.Stop != route.Dark {
		return false
	}
	for i, hop := range r.Hops {
		if was := old.At(i + 1); hop.Answers() && (old.Stop == route.Reached || was.Answers() && was != hop && !otherWay(old, i+1, hop, varies)) {
			return false
		}
	}
	return true
}
