package model

import (
	"hash/maphash"
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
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
}

func (m *moment) on(sw *wired) bool {
	return sw.When.holds(m.at) && !slices.Contains(m.without, sw.Link)
}

// RouteAt returns where a path is at a time, or would be without some switches. It depends on nothing but its arguments.
//
// It takes the path's newest trace that was made while the switches on it stood as they do at that time.
// Failing that it takes the nearest, applies the switches that differ, and repeats on the result.
func (b *Board) RouteAt(p *Path, at route.Time, without ...Link) Answer {
	if len(p.Traces) == 0 {
		return Answer{}
	}
	home, doubt := b.home(p)
	if home != nil {
		p = home
	}
	m := moment{Board: b, at: at, without: without}
	for _, l := range without {
		m.withoutHash += maphash.Comparable(seed, l)
	}
	a, by := m.place(p, b.under(p, at))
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

// home handles a path whose first route has the whole detour of a switch that was on. It returns the path with the route
// that it must have had put in front. A detour no longer than the way it replaces may always have been in use, so for
// that it returns only the switch.
func (b *Board) home(p *Path) (_ *Path, doubt *wired) {
	t := &p.Traces[0]
	for ttl := 1; t.At >= b.earliest && ttl <= len(t.Hops); ttl++ {
		for _, l := range b.hop(t.Hops[ttl-1]).signs {
			sw := b.wiredAt(l)
			if !sw.When.holds(t.At) || sw.on(p.VP, t.Route) > 0 {
				continue
			}
			for _, z := range sw.zones[t.Hops[ttl-1]] {
				from, to := ttl-1, ttl-1+len(z.New)
				if t.Route.At(from) != z.Branch || t.Route.At(to+1) != z.Join {
					continue
				}
				if len(z.Old) == len(z.New) || len(t.Hops)+len(z.Old) > route.MaxHops {
					return nil, sw
				}
				before := Trace{Route: t.Route, At: t.At - 1, Carried: ^probe.TTLSet(0)}
				before.Hops = slices.Concat(t.Hops[:from], z.Old, t.Hops[to:])
				return &Path{VP: p.VP, Class: p.Class, Checks: p.Checks, Traces: append([]Trace{before}, p.Traces...)}, nil
			}
		}
	}
	return nil, nil
}

// under lists for the first trace, and each other up to a time, the switches that had put the path there.
func (b *Board) under(p *Path, at route.Time) [][]*wired {
	under := firstUnder[:1:1]
	for i := 1; i < len(p.Traces) && p.Traces[i].At <= at; i++ {
		under = append(under, b.causes(p, under))
	}
	return under
}

var firstUnder [1][]*wired

// early is how long a path may have been off a link before enough others showed it.
const early = 15 * second

// causes returns the switches that explain why a path's next trace is not on its first route.
func (b *Board) causes(p *Path, under [][]*wired) (by []*wired) {
	t := &p.Traces[len(under)]
	m := moment{Board: b, at: t.At}
	for i := len(under) - 1; i >= 0; i-- {
		if len(route.Diff(p.Traces[i].Route, t.Route)) == 0 && (len(under[i]) == 0 && (i == 0 || i == len(under)-1) || len(under[i]) > 0 && m.stands(under[i])) {
			return under[i]
		}
	}
	avoided := func(sw *wired) bool { return sw.on(p.VP, t.Route) == 0 }
	from := len(under) - 1
	for from > 0 && (!m.stands(under[from]) || slices.ContainsFunc(under[from], func(sw *wired) bool { return !avoided(sw) })) {
		from--
	}
	by, r := slices.Clone(under[from]), p.Traces[from].Route
	for _, z := range route.Diff(r, t.Route) {
		var culprit *wired
		best := 0.0
		for _, l := range linksLeft(p.VP, z, t.Route) {
			sw := b.wiredAt(l)
			if sw == nil || slices.Contains(by, sw) || !sw.When.holds(t.At) && !sw.When.holds(t.At+early) {
				continue
			}
			if chance := b.chance(sw, p, r, l.on(p.VP, r)) + 0.01*float64(1+b.rank(l, t.At)); chance > best {
				culprit, best = sw, chance
			}
		}
		if culprit == nil || b.balanced(z) {
			continue
		}
		by = append(by, culprit)
	}
	return by
}

func (m *moment) stands(under []*wired) bool {
	return !slices.ContainsFunc(under, func(sw *wired) bool { return !m.on(sw) })
}

func (m *moment) place(p *Path, under [][]*wired) (a Answer, by []*wired) {
	from := -1
	var sw *wired
	for i := len(under) - 1; i >= 0; i-- {
		if !m.stands(under[i]) {
			continue
		}
		next, doubt := m.diverts(p, p.Traces[i].Route, under, nil)
		if from < 0 || next == nil {
			from, sw, a.Doubt = i, next, doubt
		}
		// A trace that no switch explains replaces all before it, but for those that a switch which is on again does.
		if next == nil {
			break
		}
		if len(under[i]) == 0 {
			for i > 0 && !slices.Contains(under[i-1], sw) {
				i--
			}
		}
	}
	a.Route, a.Traced, by = p.Traces[from].Route, p.Traces[from].At, slices.Clone(under[from])
	for step := 0; sw != nil && step < mostSteps; step++ {
		by = append(by, sw)
		book, ttl := m.book(sw.kin), sw.on(p.VP, a.Route)
		ask := detour.Path{VP: p.VP, Old: a.Route}
		for _, c := range p.Checks {
			if c.At <= m.at && c.At >= sw.When[sw.When.find(m.at)].Steady && c.Hop.Answers() && !a.Crosses(c.Hop) {
				ask.TTL, ask.Hop = int(c.TTL), c.Hop
			}
		}
		next, ok := book.Predict(ask)
		if !ok && ask.TTL > 0 {
			next, ok = book.Predict(detour.Path{VP: p.VP, Old: a.Route})
		}
		if !ok {
			next = detour.Prediction{Route: route.Route{Hops: route.Trim(a.Hops[:ttl-1])}}
		}
		a.Prediction = next
		a.Predicted = true
		sw, a.Doubt = m.diverts(p, a.Route, under, by)
	}
	return a, by
}

// diverts returns the first switch that takes a path off a route, or else the highest chance that one does.
func (m *moment) diverts(p *Path, r route.Route, under [][]*wired, applied []*wired) (_ *wired, doubt float64) {
	for ttl, sw := range m.along(p.VP, r) {
		if !m.on(sw) || slices.Contains(applied, sw) {
			continue
		}
		chance, own := m.ownWord(sw, p, r, ttl, under)
		if !own {
			chance = m.chance(sw, p, r, ttl)
		}
		if chance >= sure {
			return sw, 0
		}
		doubt = max(doubt, chance)
	}
	return nil, doubt
}

func (b *Board) chance(sw *wired, p *Path, r route.Route, ttl int) float64 {
	t := b.traitsOf(p, sw.Link, r, ttl)
	return sw.kin.who.Chance(&t)
}

// ownWord returns 1 or 0 if the path's own newest fact from a spell of the switch has it off or on the link.
func (m *moment) ownWord(sw *wired, p *Path, r route.Route, ttl int, under [][]*wired) (chance float64, known bool) {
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
			if fit := sw.explains(r, ttl, c); fit == foreseen && !r.Crosses(c.Hop) || fit != unexplained && m.chance(sw, p, r, ttl) > telling {
				note(c.At, true)
			}
		case sw.sign(r, ttl, c)&displaced != 0:
			note(c.At, false)
			silences = 0
		}
	}
	return chance, newest != 0
}
