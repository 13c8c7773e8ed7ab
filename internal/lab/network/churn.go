package network

import (
	"slices"
	"time"
)

// move is a background change to a destination: it hangs on another router of its AS, or its AS keeps its route
// from one provider. Each replaces the one before. A nil move is the destination as it began.
type move struct {
	at       time.Duration
	router   routerID
	withheld asID
	ribs     memo[*table, *rib]
}

func (d *destination) placeAt(t time.Duration) *move {
	for _, m := range slices.Backward(d.moves) {
		if m.at <= t {
			return m
		}
	}
	return nil
}

func (m *move) routerOf(d *destination) routerID {
	if m == nil {
		return d.router
	}
	return m.router
}

func (m *move) routesIn(w *world, to groupID) *rib {
	if m == nil || m.withheld == noAS {
		return w.routesTo(to)
	}
	return m.ribs.get(w.table, func() *rib { return w.announce(to, m.withheld) })
}

// addChurn draws background changes from the warm-up to the end, spaced so that they change paths at the rate asked for.
func (g *internet) addChurn(perPathAndDay float64, end time.Duration) (touches []touch) {
	const maxGroup, maxIdle = 20, 1000
	d := newDice(g.seed, saltChurn, 0)
	rate := perPathAndDay * float64(len(g.sources)*len(g.dests)) / float64(24*time.Hour)
	at, changed := float64(-g.start.Warmup), len(g.sources)
	for idle := 0; rate > 0 && idle < maxIdle; idle++ {
		if at += 1 + d.ExpFloat64()*float64(changed)/rate; at >= float64(end) {
			break
		}
		// Most move one destination, and some a few of one AS together.
		first := d.IntN(len(g.dests))
		origin := g.dests[first].as
		siblings, alter := g.destsOf[origin], g.drawMove(d, origin)
		from := slices.Index(siblings, int32(first))
		changed = 0
		for i := range min(int(d.pareto(1, maxGroup, 1.5)), len(siblings)) {
			dest := int(siblings[(from+i)%len(siblings)])
			target := &g.dests[dest]
			next := &move{at: time.Duration(at), router: target.router, withheld: noAS}
			if old := target.placeAt(next.at); old != nil {
				next.router, next.withheld = old.router, old.withheld
			}
			alter(next)
			target.moves = append(target.moves, next)
			touches = append(touches, touch{at: next.at, dest: dest})
			if changed += g.touched(&touches[len(touches)-1]); changed > 0 {
				idle = 0
			}
		}
	}
	return touches
}

func (g *internet) drawMove(d dice, origin asID) func(*move) {
	if providers := g.providersOf(origin); len(providers) > 1 && d.chance(0.5) {
		withheld := pick(d, providers)
		return func(m *move) { m.withheld = withheld }
	}
	router := pick(d, g.systems[origin].edge)
	return func(m *move) { m.router = router }
}

// touched adds to t the vantage points whose path it changes, given the events chosen so far, and returns their number.
func (g *internet) touched(t *touch) int {
	for vp := range g.sources {
		now := g.tripAt(moment{at: t.at, settled: true}, vp, t.dest)
		then := now
		if then.place = g.dests[t.dest].placeAt(t.at - 1); g.differ(&then, &now) {
			t.vps = append(t.vps, vp)
		}
	}
	slices.Sort(t.vps)
	t.vps = slices.Compact(t.vps)
	return len(t.vps)
}
