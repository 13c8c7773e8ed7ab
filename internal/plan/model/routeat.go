package model

import (
	"cmp"
	"hash/maphash"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
)

// sure is the chance from which a path is taken to have moved.
const sure = 0.9

// mostSteps bounds how many switches are applied one after another.
const mostSteps = 4

// Answer says where a path is.
type Answer struct {
	detour.Prediction
	// Traced is the time of the trace that it rests on. Predicted says that switches were applied to that.
	Traced    route.Time
	Predicted bool
	// By lists the switches that keep the path off routes that it would otherwise take.
	By []Link
	// Doubt is the chance that some other switch has moved it too.
	Doubt float64
}

// moment is the board at one time, with some switches held off.
type moment struct {
	*Board
	at          route.Time
	without     []Link
	withoutHash uint64
	// routeless says that only Answer.By is wanted.
	routeless bool
}

func (m *moment) on(sw *wired) bool {
	return sw.When.holds(m.at) && !slices.Contains(m.without, sw.Link)
}

// RouteAt returns where a path is at a time, or would be without some switches. It depends on nothing but its arguments.
//
// It takes the path's newest trace that was made while the switches on it stood as they do at that time.
// Failing that it takes the nearest, applies the switches that differ, and repeats on the result.
func (b *Board) RouteAt(p *Path, at route.Time, without ...Link) Answer {
	m := moment{Board: b, at: at, without: without}
	for _, l := range without {
		m.withoutHash += maphash.Comparable(seed, l)
	}
	return m.answer(p)
}

// MovedBy returns the switches that have moved a path at a time. It is empty just when RouteAt's By is,
// and quicker, since it composes a detour only if that may lead to another switch.
func (b *Board) MovedBy(p *Path, at route.Time) []Link {
	m := moment{Board: b, at: at, routeless: true}
	return m.answer(p).By
}

func (m *moment) answer(p *Path) Answer {
	if len(p.Traces) == 0 {
		return Answer{}
	}
	home, doubt := m.home(p)
	if home != nil {
		p = home
	}
	a, by := m.place(p, m.under(p, m.at))
	if first := p.Traces[0].At; home != nil && a.Traced == first {
		a.Traced, a.Predicted = p.Traces[1].At, true
	} else if doubt != nil && a.Traced == first && !m.on(doubt) {
		a.Doubt = max(a.Doubt, 0.5)
	}
	for _, sw := range by {
		a.By = append(a.By, sw.Link)
	}
	return a
}

var seed = maphash.MakeSeed()

func (m *moment) stands(under []*wired) bool {
	return !slices.ContainsFunc(under, func(sw *wired) bool { return !m.on(sw) })
}

func (m *moment) place(p *Path, under [][]*wired) (a Answer, by []*wired) {
	from := -1
	var ahead []*wired
	for i := len(under) - 1; i >= 0; i-- {
		if !m.stands(under[i]) {
			continue
		}
		next, doubt := m.diverting(p, p.Traces[i].Route, under, nil)
		if from < 0 || next == nil {
			from, ahead, a.Doubt = i, next, doubt
		}
		if next == nil {
			break
		}
		// A trace that no switch explains replaces all before it, except those of a switch that is on again.
		for replaces := len(under[i]) == 0; replaces && i > 0 && !slices.ContainsFunc(next, func(sw *wired) bool { return slices.Contains(under[i-1], sw) }); {
			i--
		}
	}
	a.Route, a.Traced, by = p.Traces[from].Route, p.Traces[from].At, slices.Clone(under[from])
	for step := 0; ahead != nil && step < mostSteps; step++ {
		beyond := func(o *wired) bool { return m.on(o) && ahead[0].signs[o.Hop]&joined != 0 }
		if m.routeless && !slices.ContainsFunc(m.neighbours(ahead[0]), beyond) {
			return a, append(by, ahead[0])
		}
		sw, next := m.apply(ahead, p, a.Route)
		a.Prediction, a.Predicted, by = next, true, append(by, sw)
		ahead, a.Doubt = m.diverting(p, a.Route, under, by)
	}
	return a, by
}

// apply takes a path off a route by the first of some switches that knows the whole way, or else by the very first.
func (m *moment) apply(switches []*wired, p *Path, r route.Route) (chosen *wired, next detour.Prediction) {
	for _, sw := range switches {
		if guess, whole := m.detour(sw, p, r); whole {
			return sw, guess
		} else if chosen == nil {
			chosen, next = sw, guess
		}
	}
	return chosen, next
}

// detour predicts where a switch sends a path, and reports whether the traces show the whole way.
func (m *moment) detour(sw *wired, p *Path, r route.Route) (_ detour.Prediction, whole bool) {
	book, ttl, ask := m.book(sw.kin), sw.on(p.VP, r), detour.Path{VP: p.VP, Old: r}
	for _, c := range p.Checks {
		if c.At <= m.at && c.At >= sw.When[sw.When.find(m.at)].Steady && c.Hop.Answers() && !r.Crosses(c.Hop) {
			ask.TTL, ask.Hop = int(c.TTL), c.Hop
		}
	}
	next, ok := book.Predict(ask)
	if !ok && ask.TTL > 0 {
		next, ok = book.Predict(detour.Path{VP: p.VP, Old: r})
	}
	if !ok {
		return detour.Prediction{Route: route.Route{Hops: route.Trim(r.Hops[:ttl-1+one(sw.leadsOn())])}}, false
	}
	if whole = next.Stop != route.Gap || r.Stop == route.Gap && r.At(len(r.Hops)) == next.At(len(next.Hops)); !whole {
		next.Route, whole = m.onward(next.Route, r, ttl)
	}
	return next, whole
}

// onward continues a prediction that broke off, along any switch's move that leads from its last hop to the old route beyond a TTL.
func (m *moment) onward(r, old route.Route, ttl int) (route.Route, bool) {
	last := r.At(len(r.Hops))
	for _, l := range m.hop(last).signs {
		moves := m.wiredAt(l).via[last]
		for _, move := range slices.Backward(moves[max(len(moves)-128, 0):]) {
			for _, hops := range [...][]route.Addr{move.New.Hops, move.Old.Hops} {
				from := slices.Index(hops, last) + 1
				for i := from; from > 0 && i < len(hops); i++ {
					if k := slices.Index(old.Hops[ttl:], hops[i]); k >= 0 && hops[i].Answers() && len(r.Hops)+i-from+len(old.Hops)-ttl-k <= route.MaxHops {
						return route.Route{Hops: slices.Concat(r.Hops, hops[from:i], old.Hops[ttl+k:]), Stop: old.Stop, Code: old.Code}, true
					}
				}
			}
		}
	}
	return r, false
}

// diverting returns the switches that take a path off a route, and the highest chance that another does.
// The best known comes first. One that cuts paths short comes last, since a detour may pass it by.
func (m *moment) diverting(p *Path, r route.Route, under [][]*wired, applied []*wired) (found []*wired, doubt float64) {
	for ttl, sw := range m.along(p.VP, r) {
		if !m.on(sw) || slices.Contains(applied, sw) {
			continue
		}
		if chance := m.ownWord(sw, p, r, ttl, under); chance >= sure {
			found = append(found, sw)
		} else {
			doubt = max(doubt, chance)
		}
	}
	slices.SortStableFunc(found, func(a, b *wired) int { return cmp.Or(one(a.Way == Past)-one(b.Way == Past), len(b.Moves)-len(a.Moves)) })
	return found, doubt
}

func (b *Board) chance(sw *wired, p *Path, r route.Route, ttl int) float64 {
	if who := sw.kin.who; who.whole(sw.Link) {
		return float64(who.Tree[0].Percent) / 100
	}
	t := b.traitsOf(p, sw.Link, r, ttl)
	return sw.kin.who.Chance(&t)
}

// ownWord returns 1 or 0 if the path's own newest fact from a spell of the switch has it off or on the link.
// Failing that it returns the chance by its peers.
func (m *moment) ownWord(sw *wired, p *Path, r route.Route, ttl int, under [][]*wired) float64 {
	chance := m.chance(sw, p, r, ttl)
	likely := chance > telling
	var newest route.Time
	note := func(at route.Time, moved bool) {
		if at > newest && at <= m.at && (moved && sw.When.holds(at) || sw.When.steady(at)) {
			newest, chance = at, float64(one(moved))
		}
	}
	for i := range under {
		t := &p.Traces[i]
		if ttl := sw.on(p.VP, t.Route); ttl > 0 && !t.Carried.Has(ttl) || slices.Contains(under[i], sw) {
			note(t.At, ttl == 0)
		}
	}
	silences := 0
	for _, c := range p.Checks {
		switch {
		case !c.Hop.Answers():
			if sw.ends&muted != 0 && sw.explains(r, ttl, c) != unexplained && sw.When.holds(c.At) {
				if silences++; silences > 1 {
					note(c.At, true)
				}
			}
		case m.varies(c.Hop) && m.wavers(r, c):
		case c.Hop != r.Expect(int(c.TTL)):
			if fit := sw.explains(r, ttl, c); fit == foreseen && !r.Crosses(c.Hop) || fit != unexplained && likely {
				note(c.At, true)
			}
		case sw.sign(r, ttl, c)&displaced != 0:
			note(c.At, false)
			silences = 0
		}
	}
	return chance
}
