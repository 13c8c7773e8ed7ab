package digest

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Rider is an outage elsewhere that has most of a round's traced paths, and no event of its own.
// It is none of the round's harm, but only the round's sample can tell of the paths that nobody has traced.
type Rider struct {
	// Hop is the last that nearly all of its paths cross, or silence. It speaks for no others.
	Hop route.Addr
	// Dest, Usual and Cut are those of a path that stops where most do.
	Dest       route.Addr
	Usual, Cut route.Route
	round      Round
	sample     Sample
}

// riderOf takes the trails of its paths, with only the stays that stop elsewhere.
func riderOf(r Round, s Sample, apart []route.Trail) *Rider {
	crossing, stopping := map[route.Addr]int{}, map[route.Addr]int{}
	for _, t := range apart {
		stopping[t.Stays[0].Route.Last()]++
		for _, hop := range t.Usual.Hops {
			crossing[hop]++
		}
	}
	typical := slices.MaxFunc(apart, func(a, b route.Trail) int {
		return stopping[a.Stays[0].Route.Last()] - stopping[b.Stays[0].Route.Last()]
	})
	r.Others = slices.Clone(r.Others)
	rider := &Rider{Dest: typical.Dest, Usual: typical.Usual, Cut: typical.Stays[0].Route, round: r, sample: slices.Clone(s)}
	for _, t := range apart {
		for _, hop := range t.Usual.Hops {
			if hop.Answers() && hop != t.Dest && 10*crossing[hop] >= 9*len(apart) && rider.Has(t.Usual) {
				rider.Hop = hop
			}
		}
	}
	return rider
}

// Has reports whether it speaks for a path with some usual route.
func (r *Rider) Has(usual route.Route) bool { return !r.Hop.Answers() || usual.Crosses(r.Hop) }

// WithRound returns the round's sample as if the outage were its own too.
func (r *Rider) WithRound() Sample {
	return r.follow(func(m move, its bool) func(route.Route) bool {
		if its {
			return nil
		}
		return m.spared
	})
}

// Alone returns the round's sample with no other outage.
func (r *Rider) Alone() Sample {
	return r.follow(func(m move, its bool) func(route.Route) bool {
		return func(cut route.Route) bool {
			return route.ReachOf(m.usual, cut) == route.Short && (!its || !m.spared(cut))
		}
	})
}

func (r *Rider) follow(spared func(m move, its bool) func(route.Route) bool) Sample {
	s, round := slices.Clone(r.sample), r.round
	round.Others = slices.Clone(round.Others)
	for _, some := range []Sample{s, round.Others} {
		for i, m := range some {
			its := r.Has(m.usual) && !m.darkBefore
			if some[i].spared = spared(m, its); its {
				some[i].lostHop = r.Hop
			}
		}
	}
	s.Follow(round)
	return s
}
