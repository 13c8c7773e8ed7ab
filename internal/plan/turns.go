package plan

import (
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// The watch goes round all paths in turn, and that alone keeps the recheck bound. So turns are due by the clock,
// a prober serves them before the rest of the watch, and no path is passed over unless it has just answered.

const (
	// turnSlack is how much faster than the bound a round goes. That allows for turns that are late or passed over.
	turnSlack = 1.25
	// leastBound allows for the calls that bring a prober its orders.
	leastBound = 2 * time.Second
)

func turnRate(budget int) float64 { return float64(max(budget, 1)) * probe.WatchShare * TurnShare }

// RecheckBound is the time within which each path of a vantage point is probed, however busy that is.
func RecheckBound(paths, budget int) time.Duration {
	if paths == 0 {
		return 0
	}
	return max(time.Duration(float64(paths)/turnRate(budget)*float64(time.Second)), leastBound)
}

// oweTurns adds the turns that have come due. No more than a second's are made up for.
func (v *vantage) oweTurns(now route.Time) {
	rate := turnSlack * turnRate(v.budget)
	v.turnsOwed, v.turnsCounted = min(v.turnsOwed+rate*now.Sub(v.turnsCounted).Seconds(), rate+1), now
}

// takeTurn appends the checks of the next path in turn, if that needs any.
func (p *Planner) takeTurn(now route.Time, v *vantage, orders []probe.Order) []probe.Order {
	// Turns ahead of time earn little credit: the bound must hold at every moment, and not on average.
	v.turnsOwed = max(v.turnsOwed-1, -turnRate(v.budget)/2)
	d, ok := v.turn.Next(v.Routes, p.rng)
	if !ok || !p.wanted(v, d) {
		return orders
	}
	check := func(at ttls) {
		orders = append(orders, probe.Order{ID: v.newID(), Purpose: probe.Watch, Dest: p.table.Addr(d), TTLs: at, Turn: true})
	}
	var buf [route.MaxHops + 1]route.Addr
	r, _ := v.Routes.Route(d, buf[:0])
	if at, ok := p.aimTurn(now, v, d, r); ok {
		check(at)
	}
	// The destination may have come up, however many silent hops lie before it. This is a check of its own,
	// since a check ends at its first reply, and this silence is no sign of a black hole.
	if r.Stop == route.Gap && len(r.Hops) > 0 && v.busy[d] == 0 {
		check(ttls{route.MaxHops})
	}
	return orders
}

func (p *Planner) aimTurn(now route.Time, v *vantage, d routeset.Dest, r route.Route) (ttls, bool) {
	beyond := uint8(min(len(r.Hops)+1, route.MaxHops))
	switch {
	case v.busy[d] > 0 && now <= v.inHandUntil:
		return ttls{}, false
	case v.outdated(d) || v.busy[d] > 0:
	case r.Stop == route.Dark:
		return ttls{beyond, route.MaxHops}, true // the way may be clear again behind hops that never answer
	default:
		if at, ok := p.aimWatch(now, v, r, 0); ok {
			return at, true
		}
	}
	// Other work on the path may wait long. A probe at its end loads no router, and seldom tells anything twice.
	if _, checked := v.Routes.Times(d); now.Sub(checked) < RecheckBound(int(v.Routes.Tracked().GetCardinality()), v.budget)/10 {
		return ttls{}, false
	}
	if r.Stop == route.Reached {
		return ttls{uint8(len(r.Hops))}, true
	}
	return ttls{beyond}, true
}
