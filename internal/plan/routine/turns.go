package routine

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/spend"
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
func (v *Beat) oweTurns(now route.Time) {
	rate := turnSlack * turnRate(v.Budget())
	v.turnsOwed, v.turnsCounted = min(v.turnsOwed+rate*now.Sub(v.turnsCounted).Seconds(), rate+1), now
}

// takeTurn appends the checks of the next path in turn, if that needs any.
func (p *Routine) takeTurn(now route.Time, v *Beat, orders []probe.Order) []probe.Order {
	// Turns ahead of time earn little credit: the bound must hold at every moment, and not on average.
	v.turnsOwed = max(v.turnsOwed-1, -turnRate(v.Budget())/2)
	d, ok := v.turn.Next(v.Routes, p.rng)
	if !ok || !v.Wanted(d) {
		return orders
	}
	check := func(at spend.TTLs) {
		orders = append(orders, probe.Order{ID: v.NewID(), Purpose: probe.Watch, Dest: p.Table.Addr(d), TTLs: at, Turn: true})
	}
	var buf [route.MaxHops + 1]route.Addr
	r, _ := v.Routes.Route(d, buf[:0])
	if at, ok := p.aimTurn(now, v, d, r); ok {
		check(at)
	}
	// The destination may have come up, however many silent hops lie before it. This is a check of its own,
	// since a check ends at its first reply, and this silence is no sign of a black hole.
	if r.Stop == route.Gap && len(r.Hops) > 0 && !v.IsBusy(d) {
		check(spend.TTLs{route.MaxHops})
	}
	return orders
}

func (p *Routine) aimTurn(now route.Time, v *Beat, d routeset.Dest, r route.Route) (spend.TTLs, bool) {
	beyond := uint8(min(len(r.Hops)+1, route.MaxHops))
	switch {
	case v.MayBeInHand(now, d):
		return spend.TTLs{}, false
	case v.Outdated(d) || v.IsBusy(d):
	case r.Stop == route.Dark:
		return spend.TTLs{beyond, route.MaxHops}, true // the way may be clear again behind hops that never answer
	default:
		if at, ok := p.aimWatch(now, v, r, 0); ok {
			return at, true
		}
	}
	// Other work on the path may wait long. A probe at its end loads no router, and seldom tells anything twice.
	if _, checked := v.Routes.Times(d); now.Sub(checked) < RecheckBound(int(v.Routes.Tracked().GetCardinality()), v.Budget())/10 {
		return spend.TTLs{}, false
	}
	if r.Stop == route.Reached {
		return spend.TTLs{uint8(len(r.Hops))}, true
	}
	return spend.TTLs{beyond}, true
}
