package search

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Candidates wait in ranks. A rank's chance starts from how much of a zone its paths cross, and then follows what their
// checks find. Each vantage point asks its likeliest rank first.

// ground is why a path is a candidate.
type ground uint8

const (
	// crossesZone is for the hops that a traced path has left, and crossesEnds for those between which it has moved.
	crossesZone ground = iota
	crossesEnds
	// The rest lead to a moved origin: by one of the event's keys, by another hop that paths have left, by its ASes, or by any way.
	crossesKey
	crossesLeft
	crossesAS
	sharesOrigin
	// liesBeside is for a hop on the routers or borders of the event's sites, and liesNearby for any other in their ASes.
	liesBeside
	liesNearby
)

// class is the candidates of one sort, whichever zone they cross.
type class struct {
	ground ground
	// whole says that they cross all of their zone, kin that they lead to its origin, and stray that no site explains it.
	whole, kin, stray bool
}

func (c class) prior() float64 {
	p := [...]float64{crossesZone: 0.1, crossesEnds: 0.05, crossesKey: 0.5, crossesLeft: 0.2, crossesAS: 0.05, sharesOrigin: 0.05, liesBeside: 0.1, liesNearby: 0.05}[c.ground]
	for _, yes := range []bool{c.whole, c.kin, c.stray} {
		if yes {
			p = 2 * p / (1 + p) // twice the odds
		}
	}
	return p
}

// rankKey names the candidates of a class that cross so many hops of a zone, which may be nil.
type rankKey struct {
	class
	zone    *zone
	crossed int
}

// tally counts some checks, and those of them that differed.
type tally struct{ looks, hits int }

// yield is the tally of some candidates.
type yield struct {
	tally
	// above is that of a wider set, whose chance is this one's prior, times share. The widest has only its share.
	above *yield
	share float64
	// given is the part of the tally that the wider set has too.
	given tally
}

const (
	// priorLooks is how many checks a prior counts for.
	priorLooks = 4
	// Only the first mostGiven of a set's checks count for the wider one, so that a large set cannot outvote the rest.
	mostGiven = 8
	// Under worthLooking a rank finds no more than stale imports. From promising on it goes before most other work.
	worthLooking, promising = 0.01, 0.15
	// Under worthListing it is not worth even spare probes, unless there are so few paths that those get round them all.
	worthListing = 0.003
)

func (y *yield) chance() float64 { return y.chanceWithout(tally{}) }

// chanceWithout leaves out the checks that a narrower set counts for itself.
func (y *yield) chanceWithout(own tally) float64 {
	prior := y.share
	if y.above != nil {
		prior *= y.above.chanceWithout(y.given)
	}
	hits := max(y.hits-own.hits, 0)
	return (float64(hits) + priorLooks*prior) / float64(max(y.looks-own.looks, hits)+priorLooks)
}

// look counts a check as a miss, so that few go out before the first replies. It returns what makes a hit of it, or with -1 takes that back.
func (y *yield) look() (hit func(by int)) {
	if y.looks++; y.above == nil || y.given.looks >= mostGiven {
		return func(by int) { y.hits = max(y.hits+by, 0) }
	}
	y.given.looks++
	above := y.above.look()
	return func(by int) {
		y.hits, y.given.hits = max(y.hits+by, 0), max(y.given.hits+by, 0)
		above(by)
	}
}

// age makes little of the misses from before routers had converged.
func (y *yield) age() {
	y.looks = min(y.looks, mostGiven*priorLooks*(y.hits+1))
	y.looks, y.hits, y.given = (y.looks+1)/2, (y.hits+1)/2, tally{y.given.looks / 2, y.given.hits / 2}
}

// rank holds one vantage point's candidates of a key that are still to be checked.
type rank struct {
	rankKey
	yield
	waiting []look
	// drawn is how many paths of each of its strata this pass has listed, and more says that there are others.
	drawn int
	more  bool
	// underWay counts its checks that have had no result yet.
	underWay int
	// worth is its place in the order, as last worked out, or zero if it has none.
	worth float64
}

func (r *rank) rate() float64 {
	switch {
	case len(r.waiting) == 0 && !r.more:
		return 0
	case r.ground >= liesBeside: // one hit there finds a whole site
		return r.prior()
	}
	chance := r.chance()
	if r.zone == nil && chance < worthLooking {
		return 0
	}
	return chance
}

// classYield is the shard's count for a class. least is the lowest that its chance has been since the ranks were last all rated.
type classYield struct {
	yield
	least float64
}

// yieldOf returns the shard's count for a key.
func (e *Search) yieldOf(k rankKey) *yield {
	if k.zone != nil {
		return &k.zone.yieldsOf(k.kin)[k.crossed-1]
	}
	return &e.classYield(k.class).yield
}

func (e *Search) classYield(c class) *classYield {
	i := int(c.ground)
	for _, yes := range [...]bool{c.whole, c.kin, c.stray} {
		if i *= 2; yes {
			i++
		}
	}
	y := &e.yields[i]
	if y.share == 0 {
		y.share, y.least = c.prior(), c.prior()
	}
	return y
}

// mostWaiting seconds of a vantage point's budget are listed in one rank.
const mostWaiting = 8

// rankFor returns a key's rank, which it makes if need be.
func (a *canvass) rankFor(k rankKey) *rank {
	r := a.ranks[k]
	if r == nil {
		r = &rank{rankKey: k, yield: yield{above: a.e.yieldOf(k), share: 1}}
		if a.ranks == nil {
			a.ranks = map[rankKey]*rank{}
		}
		a.ranks[k] = r
	}
	return r
}

// plainRank returns that of a ground which has no zone.
func (a *canvass) plainRank(g ground) *rank {
	if a.plain[g] == nil {
		a.plain[g] = a.rankFor(rankKey{class: class{ground: g}})
	}
	return a.plain[g]
}

// enlist makes a candidate of a path, to be checked at a TTL. A zone's is aimed anew when its route is read.
func (a *canvass) enlist(r *rank, d routeset.Dest, ttl int) {
	if ttl == 0 || len(r.waiting) > mostWaiting*a.v.Budget() || a.asked.Contains(uint32(lookAt(d, ttl))) {
		return
	}
	if r.waiting = append(r.waiting, lookAt(d, ttl)); r.worth == 0 {
		a.raise(r)
	}
}

// look is a destination and a TTL in four bytes, since millions may wait.
type look uint32

func lookAt(d routeset.Dest, ttl int) look {
	return look(d)*route.MaxHops + look(min(ttl, route.MaxHops)-1)
}

func (l look) spell() (routeset.Dest, int) {
	return routeset.Dest(l / route.MaxHops), int(l%route.MaxHops) + 1
}
