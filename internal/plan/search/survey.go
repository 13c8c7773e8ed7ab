package search

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// survey looks for the rest of an event among the origins that it has moved. What has moved at one vantage point has
// often moved at others, at some hop that is no site yet.
type survey struct {
	// pass counts those that have begun, and asked this one's looks at each hop near the event.
	pass  int
	asked map[route.Addr]uint8
}

const (
	// mostRoutes of an origin are read at each vantage point in a pass, and fewRoutes if the event has many origins.
	mostRoutes, fewRoutes = 96, 6
	// looksAtHop finds nine in ten of the hops that half the paths have left.
	looksAtHop = 3
)

// passes are the ages at which a pass begins: at once, and again as routers converge.
var passes = [...]time.Duration{0, 12 * time.Second, term.Converging, 2 * term.Converging}

// pass returns how many have begun. The later ones are for the news that spreads between ASes.
func (e *Search) pass(now route.Time) int {
	n := 0
	for n < len(passes) && now.Sub(e.Began) >= passes[n] {
		n++
	}
	if e.Background || !e.BetweenASes() && e.SettledAtOnce() {
		return min(n, 2)
	}
	return n
}

// origins is how far one vantage point has got with the moved origins.
type origins struct {
	// It has been through at of them. again says that a pass began meanwhile, so that it starts over afterwards.
	at    int
	again bool
	// routes counts those that it has read, less a few for each beat, combed the origins in all passes, and found their candidates on each ground.
	routes, combed int
	found          [liesBeside]int
	// worth is their place in the order.
	worth float64
}

const (
	// A look at the least chance is worth reading routesPerLook routes, and a likelier one as many more. Most vantage
	// points have no path by a narrow event's key, and then go on at routesPerBeat.
	routesPerLook, routesPerBeat = 8, 2
)

// next returns what the next pass begins with.
func (o origins) next(moved int) origins {
	if o.worth, o.again = 0, 0 < o.at && o.at < moved; !o.again {
		o.at = 0
	}
	return o
}

// rateOrigins returns the best chance of the ranks that wait for more of them. Where few routes are a rank's, that must be higher.
func (a *canvass) rateOrigins() (worth float64) {
	o := &a.origins
	for g := crossesKey; g < liesBeside && o.at < len(a.e.MovedDests()); g++ {
		r := a.plainRank(g)
		if len(r.waiting) > 0 || g == crossesAS && a.e.Wide() {
			continue
		}
		if chance := r.chance() * min(routesPerLook*float64(o.found[g]+1)/float64(o.routes+1), 1); chance >= worthLooking {
			worth = max(worth, chance)
		}
	}
	return worth
}

// uncombed estimates how many of a rank's candidates lead to the origins that are still to come.
func (a *canvass) uncombed(r *rank) float64 {
	if o := &a.origins; r.zone == nil && o.combed > 0 {
		return float64(o.found[r.ground]*max(len(a.e.MovedDests())-o.at, 0)) / float64(o.combed)
	}
	return 0
}

// listOrigins lists the candidates of a few more.
func (a *canvass) listOrigins() {
	const atOnce = 8
	var known hopsKnown
	o, all := &a.origins, a.e.MovedDests()
	some, wants := all[o.at:min(o.at+atOnce, len(all))], make([]routeset.Want, 0, atOnce)
	for _, d := range some {
		wants = append(wants, routeset.Want{Set: a.v.Routes, Dest: d})
	}
	routeset.Warm(wants)
	for _, d := range some {
		a.comb(d, &known)
	}
	if o.at, o.combed = o.at+len(some), o.combed+len(some); o.at == len(all) && o.again {
		o.at, o.again = 0, false
	}
}

// comb lists the looks at one origin: one for each class that crosses a hop which paths have left, two for each that does not,
// and a few at each hop near a narrow event.
func (a *canvass) comb(entry routeset.Dest, known *hopsKnown) {
	e, p := a.e, a.e.p
	type likes struct {
		alike routeset.Dest
		hop   route.Addr
	}
	seen := make([]likes, 0, 16)
	first := func(s likes) bool {
		n := len(seen)
		if !slices.Contains(seen, s) {
			seen = append(seen, s)
		}
		return len(seen) > n
	}
	dests, single := p.Atlas.Dests(p.Atlas.Class(entry).Origin), e.AboutDests()
	n := min(len(dests), max(mostRoutes/max(e.CountOrigins(), 1), fewRoutes))
	for i, from := -1, p.rng.IntN(len(dests)+1); i < n; i++ {
		d := entry
		if i >= 0 {
			d = dests[(from+i*len(dests)/n)%len(dests)]
		}
		// The siblings of a single destination are looked at from one vantage point in each shard.
		if sibling := single && i >= 0; !a.Open(d) || sibling && int(term.Mix(uint32(d), uint32(a.pass))>>8)%len(p.scene.Vantages()) != a.v.Index {
			continue
		}
		alike := p.Atlas.Class(d).Alike
		if single {
			alike = d
		} else if n <= fewRoutes && slices.ContainsFunc(seen, func(s likes) bool { return s.alike == alike }) {
			continue
		}
		r := a.route(d)
		a.origins.routes++
		ask := func(g ground, ttl int) {
			a.origins.found[g]++
			a.enlist(a.plainRank(g), d, ttl)
		}
		switch g, ttl := e.originGround(d, r, known); {
		case g == sharesOrigin && first(likes{alike: alike}):
			// A change between ASes takes in the middle of a route, and most change its length.
			if ask(g, ttl); !e.Dark && (!single || i < 0) {
				ask(g, term.Answering(r, (ttl+1)/2))
			}
		case g != sharesOrigin && (g != crossesKey || !e.HasWide(r.At(ttl))) && first(likes{alike, r.At(ttl)}):
			ask(g, ttl)
		}
		for i, hop := range r.Hops {
			if !e.Wide() && hop.Answers() && e.survey.asked[hop] < looksAtHop && hop != p.Table.Addr(d) && e.Near(hop) {
				e.survey.asked[hop]++
				ask(crossesAS, i+1)
			}
		}
	}
	p.Worked(uint64(10 * n))
}

// hopsKnown remembers what was looked up at each TTL. The routes from one vantage point to one origin share most of their hops.
type hopsKnown [route.MaxHops + 1]struct {
	hop route.Addr
	as  route.ASN
	// left says that the event's paths have left it.
	left, hasAS, hasLeft bool
}

func (k *hopsKnown) read(r route.Route) {
	for i, hop := range r.Hops {
		if k[i].hop != hop {
			k[i].hop, k[i].hasAS, k[i].hasLeft = hop, false, false
		}
	}
}

// originGround says how a route to a moved origin is a candidate, and at which TTL it is checked.
func (e *Search) originGround(d routeset.Dest, r route.Route, known *hopsKnown) (ground, int) {
	known.read(r)
	if ttl := e.keyTTL(d, r, known); ttl > 0 {
		return crossesKey, ttl
	}
	for i := len(r.Hops) - 1; i >= 0 && !e.Dark; i-- {
		k := &known[i]
		if !k.hasLeft {
			left := e.TimesLeft(k.hop)
			k.left, k.hasLeft = e.zones.left[k.hop] || left > 0 && left > e.TimesJoined(k.hop), true
		}
		if k.left {
			return crossesLeft, i + 1
		}
	}
	return sharesOrigin, len(r.Hops)
}

// keyTTL returns a TTL at which a route would show that it has left one of the event's keys, or zero.
func (e *Search) keyTTL(d routeset.Dest, r route.Route, known *hopsKnown) int {
	p, keys, at := e.p, e.Keys(), 0
	dest, origin := p.Table.Addr(d), p.Atlas.Class(d).Origin
	asOf := func(hop route.Addr) route.ASN {
		for known[at].hop != hop { // it is asked of the hops in turn
			at = (at + 1) % len(r.Hops)
		}
		if k := &known[at]; !k.hasAS {
			k.as, k.hasAS = p.Atlas.AS(hop), true
		}
		return known[at].as
	}
	for i := len(keys) - 1; i >= 0; i-- {
		if k := &keys[i]; !k.Mark.Joined && k.Admits(dest, origin) {
			if ttl := k.Mark.Crossing(r, asOf); ttl > 0 {
				return ttl
			}
		}
	}
	return 0
}
