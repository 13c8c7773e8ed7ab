package search

import (
	"cmp"
	"slices"
	"time"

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
	// worth is its place in the order, as last worked out, and listed says that it is in that.
	worth  float64
	listed bool
}

func (r *rank) rate() float64 {
	switch {
	case len(r.waiting) == 0:
		return 0
	case r.zone == nil && r.ground < liesBeside && r.chance() < worthLooking: // it crosses no zone
		return 0
	case r.ground >= liesBeside: // one hit there finds a whole site
		return r.prior()
	}
	return r.chance()
}

// peekYield returns the shard's count for a key, or a new one.
func (e *Search) peekYield(k rankKey) *yield {
	switch y := e.yields[k]; {
	case y != nil:
		return y
	case k.zone == nil:
		return &yield{share: k.prior()}
	}
	return &yield{above: e.peekYield(rankKey{class: k.class}), share: float64(k.crossed) / float64(len(k.zone.hops))}
}

// yieldOf keeps it too.
func (e *Search) yieldOf(k rankKey) *yield {
	for _, k := range [...]rankKey{{class: k.class}, k} {
		e.yields[k] = e.peekYield(k)
	}
	return e.yields[k]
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

// enlist makes a candidate of a path, to be checked at a TTL. A zone's is aimed anew when its route is read.
func (a *canvass) enlist(r *rank, d routeset.Dest, ttl int) {
	if ttl == 0 || len(r.waiting) > mostWaiting*a.v.Budget() || a.asked.Contains(uint32(lookAt(d, ttl))) {
		return
	}
	r.waiting = append(r.waiting, lookAt(d, ttl))
	a.queue(r)
}

// queue puts a rank in the order.
func (a *canvass) queue(r *rank) {
	if !r.listed {
		a.order, r.listed = append(a.order, r), true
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

func byWorth(x, y *rank) int { return cmp.Compare(y.worth, x.worth) }

// sortEvery is about the time from an order to its result.
const sortEvery = 300 * time.Millisecond

// A large event has a thousand ranks at each vantage point. Those far from the front are rated only once in shelfLife.
const shelfLife = 10 * sortEvery

// shelve takes the zones' ranks out of the order, but for the first few that have paths waiting and the first few that have none.
func (a *canvass) shelve() {
	full, empty := 0, 0
	a.order = slices.DeleteFunc(a.order, func(r *rank) bool {
		place := &full
		if len(r.waiting) == 0 {
			place = &empty
		}
		if *place++; r.zone == nil || *place <= 3*front {
			return false
		}
		a.shelved = append(a.shelved, r)
		return true
	})
}

// best returns the chance of the likeliest candidates, after listing some more.
func (a *canvass) best(now route.Time) float64 {
	if now.Sub(a.sorted) >= sortEvery {
		if now.Sub(a.unshelved) >= shelfLife {
			a.order, a.shelved, a.unshelved = append(a.order, a.shelved...), nil, now
		}
		a.listZones()
		a.refill()
		a.listOrigins()
		a.expected = 0
		for _, r := range a.order {
			if r.worth = r.rate(); r.worth > promising/3 && r.hits > 0 && r.ground < liesBeside {
				a.expected += r.worth * float64(len(r.waiting))
			}
		}
		slices.SortStableFunc(a.order, byWorth)
		a.e.p.Worked(uint64(len(a.order)))
		a.sorted = now
		a.shelve()
	}
	if len(a.order) == 0 {
		return 0
	}
	return a.order[0].worth
}

// demote moves the first rank down to where it now belongs. One whose routers are booked up goes last until the next sorting.
func (a *canvass) demote(worth float64) {
	r, i := a.order[0], 0
	for r.worth = worth; i+1 < len(a.order) && a.order[i+1].worth > worth; i++ {
		a.order[i] = a.order[i+1]
	}
	a.order[i] = r
}
