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

// listOrigins lists the candidates of a few more origins, slowly if many wait and no fruitful rank is short of them.
func (a *canvass) listOrigins() {
	waiting, wanted := 0, false
	for g := crossesKey; g < liesBeside && a.at < len(a.e.MovedDests()); g++ {
		if r := a.ranks[rankKey{class: class{ground: g}}]; r != nil {
			waiting, wanted = waiting+len(r.waiting), wanted || len(r.waiting) < a.v.Budget() && r.chance() >= worthLooking
		}
	}
	atOnce := a.v.Budget()/4 + 16
	if waiting > a.v.Budget() && !wanted {
		atOnce = 1
	}
	for n := 0; a.at < len(a.e.MovedDests()) && n < atOnce; a.at, n = a.at+1, n+1 {
		a.comb(a.e.MovedDests()[a.at])
	}
}

// comb lists the looks at one origin: one for each class that crosses a hop which paths have left, two for each that does not,
// and a few at each hop near a narrow event.
func (a *canvass) comb(entry routeset.Dest) {
	e, p := a.e, a.e.p
	type likes struct {
		alike routeset.Dest
		hop   route.Addr
	}
	var buf [route.MaxHops + 1]route.Addr
	var seen []likes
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
		r, _ := a.v.Routes.Route(d, buf[:0])
		ask := func(g ground, ttl int) { a.enlist(a.rankFor(rankKey{class: class{ground: g}}), d, ttl) }
		switch g, ttl := e.originGround(d, r); {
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

// originGround says how a route to a moved origin is a candidate, and at which TTL it is checked.
func (e *Search) originGround(d routeset.Dest, r route.Route) (ground, int) {
	if ttl := e.keyTTL(d, r); ttl > 0 {
		return crossesKey, ttl
	}
	for i, hop := range slices.Backward(r.Hops) {
		if !e.Dark && (e.zones.left[hop] || e.TimesLeft(hop) > e.TimesJoined(hop)) {
			return crossesLeft, i + 1
		}
	}
	return sharesOrigin, len(r.Hops)
}

// keyTTL returns a TTL at which a route would show that it has left one of the event's keys, or zero.
func (e *Search) keyTTL(d routeset.Dest, r route.Route) int {
	p := e.p
	for _, k := range slices.Backward(e.Keys()) {
		if !k.Mark.Joined && k.Admits(p.Table.Addr(d), p.Atlas.Class(d).Origin) {
			if ttl := k.Mark.Crossing(r, p.Atlas.AS); ttl > 0 {
				return ttl
			}
		}
	}
	return 0
}
