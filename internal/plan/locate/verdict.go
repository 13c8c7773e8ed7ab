package locate

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// A name becomes sure at one chance, and stays so down to a lower one.
const sureFrom, sureUntil = 0.93, 0.85

// sureAfter is how long it takes to find more than the first part of an event.
const sureAfter = 16 * time.Second

// mostMoves is the share that a sure name must explain. With less, it may be only one part of what has happened.
const mostMoves = 0.75

// verdict weighs names against the theories, which are in order of chance.
type verdict struct {
	*survey
	theories []*theory
}

func (v verdict) cause(was event.Cause) event.Cause {
	var sure event.Cause
	if was.Sure && (len(v.Hops) == 0 || v.chance(was) >= sureUntil) {
		sure = was
	}
	for _, t := range v.theories {
		if t.chance < v.theories[0].chance/3 || !v.informed(t) || v.settled.Sub(v.Began) < sureAfter/2 {
			break
		}
		if t.weight+v.likewise(t.spot) < mostMoves || t.shape == router && v.orLink(t, 4) != t || v.hasRival(t) {
			continue
		}
		for _, c := range v.namesOf(t) {
			if v.sameAs(was, c) {
				c = was
			}
			if (!sure.Sure || detail(c) > detail(sure)) && v.chance(c) >= v.bar() {
				sure, sure.Sure = c, true
			}
		}
	}
	if sure.Sure {
		return sure
	}
	return v.guess(was)
}

// bar is the chance that a name needs to become sure. It is higher at first, when only some of the moves have been found.
func (v verdict) bar() float64 {
	return 1 - (1-sureFrom)*float64(v.settled.Sub(v.Began))/float64(converging)
}

// detail ranks sure names: a link on its border, a link, a border, a router.
func detail(c event.Cause) float64 {
	return 4*one(c.Port().Answers()) + 2*one(c.Kind == event.BorderCause) + one(len(c.Ends) > 0)
}

// sameAs reports whether two causes differ at most in the address by which they call a router.
func (v verdict) sameAs(a, b event.Cause) bool {
	return a.Kind == b.Kind && a.Port() == b.Port() && slices.Equal(a.ASes, b.ASes) &&
		slices.EqualFunc(a.Ends, b.Ends, v.routers.same)
}

// informed reports whether the question about a theory's hop has been answered. Until then the hop only seems idle.
func (v verdict) informed(t *theory) bool {
	_, answered := v.Hops[v.address(t)]
	return answered
}

// orLink returns a link of a router or a border in its place, unless that is so many times less likely.
// Its name has the other's in it.
func (v verdict) orLink(t *theory, times float64) *theory {
	for _, o := range v.theories {
		part := t.shape == router && v.touches(o, t.hop) || t.shape == border && o.on == t.on
		if part && o.shape == link && o.seen() && o.chance >= t.chance/times {
			return o
		}
	}
	return t
}

// guess returns the likeliest name, or the last one while that is a third as likely.
func (v verdict) guess(was event.Cause) event.Cause {
	c := v.namesOf(v.orLink(v.theories[0], 10))[0]
	if plain := (event.Cause{Kind: event.LinkCause, Ends: c.Ends}); c.Port().Answers() && v.chance(c) < 0.7*v.chance(plain) {
		c = plain
	}
	for _, t := range v.theories {
		if t.chance >= v.theories[0].chance/3 && (v.names(was, t.spot) || v.sameAs(was, v.namesOf(t)[0])) {
			c, c.Sure = was, false
		}
	}
	origin := v.ASOf(v.Moves[0].Dest)
	idle := !v.inUse(c.Port())
	if len(c.Ends) == 2 && !c.Port().Answers() && v.cut < 0.5 { // a link that traces do not show goes by the one before it
		idle = !v.inUse(c.Ends[0])
	}
	switch {
	case origin != 0 && !idle && !slices.ContainsFunc(v.Moves, func(m Move) bool { return v.ASOf(m.Dest) != origin }):
		c.Kind, c.ASes = event.OriginCause, []route.ASN{origin}
	case v.Hashed && !idle:
		c.Kind, c.ASes = event.BalancerCause, nil
	case c.Kind == event.OriginCause, c.Kind == event.BalancerCause:
		c.Kind, c.ASes = event.LinkCause, nil
	}
	return c
}

// namesOf returns what a theory may be called, the most exact first.
func (v verdict) namesOf(t *theory) (names []event.Cause) {
	near, _ := t.near.winner()
	own := v.address(t)
	ends := []route.Addr{near, own}
	switch t.shape {
	case router:
		return []event.Cause{{Kind: event.RouterCause, Ends: []route.Addr{own}}}
	case link:
		if v.mayBeTunnel(t, near, own) {
			ends[0] = route.Silent
		}
	case before:
		ends[0] = route.Silent
	case after:
		ends[1] = route.Silent
	}
	if t.on == (atlas.Border{}) {
		return []event.Cause{{Kind: event.LinkCause, Ends: ends}}
	}
	if t.shape == link {
		names = append(names, event.Cause{Kind: event.BorderCause, Ends: ends, ASes: t.on[:]}, event.Cause{Kind: event.LinkCause, Ends: ends})
	}
	// The last hop with an address of the near AS is at one end of the border's link, whichever side has numbered that.
	if at := v.byPlace[place{shape: border, deed: t.deed, border: t.on}]; at != nil {
		if near, common := at.near.winner(); near.Answers() && common > 0.5 {
			names = append(names, event.Cause{Kind: event.BorderCause, Ends: []route.Addr{near, route.Silent}, ASes: t.on[:]})
		}
	}
	return append(names, event.Cause{Kind: event.BorderCause, ASes: t.on[:]})
}

// mayBeTunnel reports whether a link leads on from where its paths enter an AS that shows few hops.
// The AS may then hide others between the two, and the first is not at the link's near end.
func (v verdict) mayBeTunnel(t *theory, near, own route.Addr) bool {
	as, way := v.ASOf(own), v.Moves[t.moves[0]].Old
	if t.deed == joined {
		way = v.Moves[t.moves[0]].New
	}
	outside := way.At(slices.Index(way.Hops, own) - 1)
	return v.depths[as] <= tunnelDepth && v.ASOf(near) == as && outside.Answers() && v.ASOf(outside) != as
}

// address returns the hop that best stands for a theory: its own, or failing that one next to it.
func (v verdict) address(t *theory) route.Addr {
	own, _ := t.own.winner()
	near, _ := t.near.winner()
	next, _ := t.next.winner()
	switch {
	case t.shape == before:
		return t.hop
	case t.deed == refused, slices.ContainsFunc(t.moves, func(i int) bool { return v.Moves[i].Dest == own }):
		return cmp.Or(near, own)
	}
	return cmp.Or(own, near, next)
}

// chance adds up the theories under which all that a cause says is true.
func (v verdict) chance(c event.Cause) (sum float64) {
	for _, t := range v.theories {
		holds := (t.seen() || len(c.Ends) == 0) && (c.Kind != event.BorderCause || slices.Equal(c.ASes, t.on[:]))
		switch {
		case c.Port().Answers():
			holds = holds && t.shape == link && t.hop == c.Port() && (!c.Ends[0].Answers() || v.touches(t, c.Ends[0]))
		case len(c.Ends) > 0:
			holds = holds && v.touches(t, c.Ends[0])
		}
		sum += t.chance * one(holds)
	}
	return sum
}

// touches reports whether a hop's router is a theory's, or at an end of its link.
func (v verdict) touches(t *theory, hop route.Addr) bool {
	weight := 0.0
	for _, port := range v.routers.of(hop) {
		if t.shape != router {
			weight += t.near.of(port)
		}
		if t.shape != border {
			weight += t.own.of(port)
		}
	}
	return weight > t.weight/2 && t.own.of(route.Silent) < t.weight/2
}
