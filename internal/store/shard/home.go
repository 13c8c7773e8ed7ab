package shard

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Home is for a path that only an earlier event's detour had brought to a round's sites. If that event has been undone,
// it returns the route from before it.
func (s *State) Home(l *EventLedger, vp *VantagePoint, d routeset.Dest) (route.Route, bool) {
	for _, r := range s.Homes(l, vp, d) {
		if !l.sites.crossedBy(r) {
			return r, true
		}
	}
	return route.Route{}, false
}

// Homes returns a path's routes from before the events that had moved it when a round began, and have been undone since.
func (s *State) Homes(l *EventLedger, vp *VantagePoint, d routeset.Dest) (homes []route.Route) {
	if l == nil || l.sites.empty() {
		return nil
	}
	hosts := vp.roundsOf(nil, d, func(o *EventLedger) bool {
		return o.ClosedAs == event.Undone && l.follows(o) && o.Account(vp).State(d).Reported()
	})
	slices.SortFunc(hosts, byBeginning)
	for _, o := range hosts {
		c := vp.course(d)
		// A course keeps no leg for a closed round, so in a long flap its first may be this round's own detour.
		old := o.oldLeg(c, proof{})
		if len(c) > 1 && (c[old].began >= l.began && c[old].fate != Undo || old == 0 && c[0].at >= l.began) {
			continue
		}
		if c[old].event == l.ID && c[old].closed != 0 {
			continue // it is the other way round: that event had hit this one's detour, in an earlier round
		}
		if r := c[old].route; o.sites.crossedBy(r) {
			homes = append(homes, r)
		}
	}
	return homes
}

func (s sites) crossedBy(r route.Route) bool {
	return slices.ContainsFunc(r.Hops, func(hop route.Addr) bool { return hasAddr(s.left, hop) || hasAddr(s.holes, hop) })
}

// markRejoined marks the legs by which a path came back from one event to another's detour, once that one has been undone.
// The round that is ending may be either of them.
func (v *VantagePoint) markRejoined(e ending, c course) (marked bool) {
	l, host := e.ledger, c[e.old]
	for i := e.next + 1; i < len(c); i++ {
		if c[i].fate != Undo || c[i].closed != 0 {
			continue
		}
		mended := func(o *EventLedger) bool {
			return o.follows(l) && o.began < c[i].began && o.sites.crossedBy(c[i].route) && !o.sites.crossedBy(c[i-1].route)
		}
		switch {
		case host.overlaid && host.closed > l.began && alike(host.route, c[i].route):
			c.markUndone(i, host.event, host.closed)
		case l.sites.leftBy(host.route, c[i].route) && (alike(c[e.next].route, c[i].route) || len(v.roundsOf(nil, e.dest, mended)) > 0):
			c.markUndone(i, l.ID, l.ClosedAt)
		default:
			continue
		}
		marked = true
	}
	return marked
}

// markUndone gives a leg, and those that only fill it in, to a round that has been undone.
func (c course) markUndone(i int, by event.ID, closed route.Time) {
	last := c.lastChange(len(c)-1) == i
	for j := i; j == i || j < len(c) && c[j].how == refined; j++ {
		c[j].event, c[j].closed, c[j].undone, c[j].overlaid = by, closed, last, !last
	}
}

// Spares reports whether a path that went from one route to another is at the round's sites, and has left none.
// Then only some earlier event has moved it.
func (l *EventLedger) Spares(old, next route.Route) bool {
	at := func(hop route.Addr) bool {
		return hasAddr(l.sites.left, hop) && (!old.Crosses(hop) || alike(old, next))
	}
	return l != nil && slices.ContainsFunc(next.Hops, at) && !l.sites.leftBy(old, next)
}

// lostElsewhere reports whether a route through the sites has lost some hop, and none of theirs.
func (s sites) lostElsewhere(old, next route.Route) bool {
	lost := func(hop route.Addr) bool { return hop.Answers() && !next.Crosses(hop) }
	return s.crossedBy(old) && slices.ContainsFunc(old.Hops, lost) && !s.leftBy(old, next)
}
