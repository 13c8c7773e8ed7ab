package model

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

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
