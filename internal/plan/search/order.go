package search

import (
	"container/heap"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// An event has thousands of ranks at each vantage point, and few of them are ever asked. So nothing rates them in turn.
// A miss only lowers chances, which is found out when a rank comes first. A hit raises those that it bears on.

// place is one in a vantage point's order. It has a rank, or else a lead, or else it stands for the moved origins.
type place struct {
	worth float64
	rank  *rank
	lead
}

// lead stands for a zone's ranks before any is listed. Their paths cross at most so many of its hops.
type lead struct {
	zone    *zone
	crossed uint8
	kin     bool
}

// order is a heap, likeliest first.
type order []place

func (o order) Len() int           { return len(o) }
func (o order) Less(i, j int) bool { return o[i].worth > o[j].worth }
func (o order) Swap(i, j int)      { o[i], o[j] = o[j], o[i] }
func (o *order) Push(x any)        { *o = append(*o, x.(place)) }
func (o *order) Pop() any          { *o = (*o)[:len(*o)-1]; return nil }

// first returns the most that any place is worth.
func (o order) first() float64 {
	if len(o) == 0 {
		return 0
	}
	return o[0].worth
}

// kept returns where the worth of a place's holder is kept. One that has been raised leaves its old place behind, with another.
func (a *canvass) kept(p *place) *float64 {
	switch {
	case p.rank != nil:
		return &p.rank.worth
	case p.zone == nil:
		return &a.origins.worth
	}
	return &p.worth
}

// rate returns what a place is now worth.
func (a *canvass) rate(p *place) (worth float64) {
	switch {
	case *a.kept(p) != p.worth:
		return 0
	case p.rank != nil:
		return p.rank.rate()
	case p.zone == nil:
		return a.rateOrigins()
	case a.listing(p.lead).opened:
		return 0
	}
	yields := p.zone.yieldsOf(p.kin)
	for i := range p.crossed {
		worth = max(worth, yields[i].chance())
	}
	return worth
}

func (a *canvass) setWorth(p *place, worth float64) {
	if kept := a.kept(p); *kept == p.worth {
		*kept = worth
	}
	p.worth = worth
}

// admit gives a holder a place, unless the one that it has is as good.
func (a *canvass) admit(p place) {
	p.worth = *a.kept(&p)
	if worth := a.rate(&p); worth > p.worth {
		a.setWorth(&p, worth)
		a.order = append(a.order, p)
		heap.Fix(&a.order, len(a.order)-1)
		a.Rouse()
	}
}

// raise moves a rank up to where it now belongs.
func (a *canvass) raise(r *rank) { a.admit(place{rank: r}) }

// demote moves the first place down, or out if it is worth nothing.
func (a *canvass) demote(worth float64) {
	if a.setWorth(&a.order[0], worth); worth == 0 {
		heap.Pop(&a.order)
	} else {
		heap.Fix(&a.order, 0)
	}
}

// best returns the worth of the first place, once that is about right.
func (a *canvass) best() float64 {
	const slack = 0.85
	for len(a.order) > 0 {
		first := &a.order[0]
		worth := a.rate(first)
		if worth >= slack*first.worth {
			return worth
		}
		a.demote(worth)
		a.e.p.Worked(1)
	}
	return 0
}

// rest lowers the first rank until the next beat, since its routers are booked up.
func (a *canvass) rest() {
	first := a.order[0]
	if !slices.Contains(a.resting, first.rank) {
		a.resting = append(a.resting, first.rank)
	}
	a.demote(first.worth / 2)
}

// beat is about the time from an order to its result.
const beat = 300 * time.Millisecond

// keepOrder takes in the new zones and origins, and whatever else has raised a chance.
func (a *canvass) keepOrder(now route.Time) {
	if now.Sub(a.ordered) < beat {
		return
	}
	a.ordered, a.roomy, a.origins.routes = now, a.v.Roomy(), max(a.origins.routes-routesPerBeat, 0)
	a.heedUpturns()
	for _, r := range a.resting {
		a.raise(r)
	}
	a.resting = a.resting[:0]
	a.admitZones()
	a.admit(place{})
	a.best()
}

// heedUpturns rates all places, if some class has become much likelier.
func (a *canvass) heedUpturns() {
	if a.upturns == a.e.upturns {
		return
	}
	a.upturns = a.e.upturns
	for i := range a.order {
		a.setWorth(&a.order[i], a.rate(&a.order[i]))
	}
	a.order = slices.DeleteFunc(a.order, func(p place) bool { return p.worth == 0 })
	heap.Init(&a.order)
	a.e.p.Worked(uint64(len(a.order)))
}

// countLook counts a check of a rank's, and returns what makes a hit of it, or with -1 takes that back.
func (a *canvass) countLook(r *rank) (hit func(by int)) {
	count, all := r.look(), a.e.classYield(r.class)
	all.least = min(all.least, all.chance())
	return func(by int) {
		if count(by); by > 0 {
			a.follow(r)
		} else {
			all.least = min(all.least, all.chance())
		}
	}
}

// follow raises the chances that a rank's hit bears on, at every vantage point.
func (a *canvass) follow(r *rank) {
	const upturn = 1.5
	e := a.e
	if e.zones.known == nil {
		return
	}
	if r.ground < liesBeside && !slices.Contains(a.fruitful, r) {
		a.fruitful = append(a.fruitful, r)
	}
	if all := e.classYield(r.class); r.zone != nil && all.chance() > upturn*all.least {
		all.least, e.upturns = all.chance(), e.upturns+1
	}
	for _, b := range e.canvasses {
		if same := b.ranks[r.rankKey]; same != nil {
			b.raise(same)
		}
		if r.zone == nil {
			b.admit(place{})
		} else if r.zone.index < b.zoned {
			b.admit(place{lead: lead{r.zone, b.listing(lead{zone: r.zone, kin: r.kin}).crossed, r.kin}})
		}
	}
}

// expected returns how many of the candidates in fruitful ranks will differ.
func (a *canvass) expected() (paths float64) {
	for _, r := range a.fruitful {
		if worth := r.rate(); worth > promising/3 && r.hits > 0 {
			paths += worth * (float64(len(r.waiting)) + a.uncombed(r))
		}
	}
	return paths
}
