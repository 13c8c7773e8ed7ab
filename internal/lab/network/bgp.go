package network

import (
	"cmp"
	"math"
	"slices"
)

// choice lists an AS's best sessions towards an origin, lowest index first, padded with noSession.
// They tie in policy and length, so each router takes whichever it can leave by soonest.
// The last, at runnerUp, is the best longer route of the same relation, which only a source-routed packet may take.
type choice [runnerUp + 1]uint16

const (
	runnerUp  = 3
	noSession = math.MaxUint16
)

var noChoice = choice{noSession, noSession, noSession, noSession}

// rib holds the choices towards one group. A valley-free path climbs from a vantage point and then descends to the
// origin, so only the ASes above one of the two need any. That is a few hundred, however large the graph.
type rib struct {
	// upstream is by system.slot.
	upstream []choice
	// cone holds the other ASes above the origin, sorted.
	cone []coneChoice
}

type coneChoice struct {
	as asID
	choice
}

func (r *rib) choiceOf(a asID, slot int32) choice {
	if slot >= 0 {
		return r.upstream[slot]
	}
	if i, ok := slices.BinarySearchFunc(r.cone, a, func(c coneChoice, a asID) int { return cmp.Compare(c.as, a) }); ok {
		return r.cone[i].choice
	}
	return noChoice
}

func (r *rib) equal(o *rib) bool {
	return slices.Equal(r.upstream, o.upstream) && slices.Equal(r.cone, o.cone)
}

// rank orders routes: by the relation they were learnt from, then by length.
type rank uint32

const (
	noRoute  rank = math.MaxUint32
	rankBits      = 16
)

// via returns the rank of a route of rank r once it has been learnt from a neighbour of this relation.
func (r rank) via(rel relation) rank { return rank(rel)<<rankBits | (r&(1<<rankBits-1) + 1) }

// standing holds the ranks of an AS's best routes and of its runner-up.
type standing struct{ best, next rank }

// announcement is the spread of one group's route.
type announcement struct {
	*world
	rib
	// ranks has the upstream ASes by slot, then those of the cone.
	ranks []standing
}

// announce works out the routes to a group, whose origin keeps them from the neighbour withheld.
func (w *world) announce(to groupID, withheld asID) *rib {
	g := w.net
	origin, via := g.groups[to].origin, g.groups[to].via
	n := announcement{world: w, rib: rib{upstream: slices.Repeat([]choice{noChoice}, len(g.upstream))}}
	for _, a := range g.systems[origin].above {
		if g.systems[a].slot < 0 {
			n.cone = append(n.cone, coneChoice{a, noChoice})
		}
	}
	n.ranks = slices.Repeat([]standing{{noRoute, noRoute}}, len(n.upstream)+len(n.cone))
	_, own := n.entry(origin, g.systems[origin].slot)
	own.best = 0
	steering := origin
	// Customers come after their providers, so going backwards each AS has heard all its customers before it speaks.
	for _, a := range slices.Backward(g.systems[origin].above) {
		_, r := n.entry(a, g.systems[a].slot)
		if r.best>>rankBits != rank(customer) {
			continue
		}
		only := noAS
		if a == steering && len(via) > 0 && (a != origin || via[0] != withheld) && w.talks(a, via[0]) {
			only, steering, via = via[0], via[0], via[1:]
		}
		for _, l := range w.views[a].outward {
			if (a != origin || l.as != withheld) && (only == noAS || l.as == only || l.sees == peer) && !w.ended(a, l.as) {
				c, theirs := n.entry(l.as, l.slot)
				offer(c, theirs, l.back, r.best.via(l.sees))
			}
		}
	}
	for slot, a := range g.upstream {
		if n.ranks[slot].best != noRoute {
			continue
		}
		for _, p := range w.views[a].providers {
			if r := n.ranks[p.slot].best; r != noRoute && !w.ended(a, g.upstream[p.slot]) {
				offer(&n.upstream[slot], &n.ranks[slot], p.session, r.via(provider))
			}
		}
	}
	return &rib{n.upstream, n.cone}
}

func (n *announcement) entry(a asID, slot int32) (*choice, *standing) {
	if slot >= 0 {
		return &n.upstream[slot], &n.ranks[slot]
	}
	i, _ := slices.BinarySearchFunc(n.cone, a, func(c coneChoice, a asID) int { return cmp.Compare(c.as, a) })
	return &n.cone[i].choice, &n.ranks[len(n.upstream)+i]
}

// offer adds a session to a choice, if its route is as good as the best or is the runner-up.
func offer(c *choice, s *standing, session uint16, r rank) {
	alike := r>>rankBits == s.best>>rankBits
	switch {
	case r > s.best:
		if alike && (r < s.next || r == s.next && session < c[runnerUp]) {
			c[runnerUp], s.next = session, r
		}
		return
	case r < s.best && alike:
		*c, *s = choice{noSession, noSession, noSession, c[0]}, standing{r, s.best}
	case r < s.best:
		*c, *s = noChoice, standing{r, noRoute}
	}
	for i := range runnerUp {
		if session < c[i] {
			c[i], session = session, c[i]
		}
	}
}
