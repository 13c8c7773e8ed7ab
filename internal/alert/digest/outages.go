package digest

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Outage is a time in which a round had a path cut off.
type Outage struct {
	Stretch
	// Inherited says that it began before the round, and OnDetour that the path had got through by a new route.
	Inherited, OnDetour bool
	// Earliest is when it may have begun. That is before From if the path's lot was not known until then.
	Earliest route.Time
}

// Outlasts reports whether it goes on after a time, or went on for long enough to be told.
func (o Outage) Outlasts(at route.Time) bool {
	return at == 0 || o.To == 0 || o.To.Sub(max(o.From, at)) >= leastOutage
}

func (m move) outages() (all []Outage) {
	through := false
	for i, t := range m.course {
		wasDark := i > 0 && m.course[i-1].lot == dark
		if t.lot == dark && !wasDark {
			all = append(all, Outage{Stretch{t.at, m.closed}, m.inherited && !through, i > 0 && m.course[i-1].lot == rerouted, t.at})
			if i > 0 && m.course[i-1].lot == unknown {
				all[len(all)-1].Earliest = m.course[i-1].at
			}
		} else if t.lot != dark && wasDark {
			all[len(all)-1].To = t.at
		}
		through = through || t.lot == rerouted || t.lot == home
	}
	return all
}

// Counting returns the sample with only those paths unreachable that have an outage which counts.
func (s Sample) Counting(counts func(i int, o Outage) bool) Sample {
	s = slices.Clone(s)
	for i, m := range s {
		if !slices.ContainsFunc(m.outages(), func(o Outage) bool { return counts(i, o) }) {
			s.Dismiss(i)
		}
	}
	return s
}

// DetourBroke reports whether most of the paths that were traced in an outage after a reroute ended off their usual routes.
func (s Sample) DetourBroke() bool {
	votes := map[bool]int{}
	for _, m := range s {
		if all := m.outages(); len(all) > 0 && all[len(all)-1].OnDetour &&
			slices.ContainsFunc(m.seen, func(t turn) bool { return t.lot == dark && t.at >= all[len(all)-1].From }) {
			votes[m.astray]++
		}
	}
	return votes[true] > votes[false]
}

// WantsTrace reports whether only a new trace can tell if a path is cut off, and it is not too soon for one.
func (s Sample) WantsTrace(i int) bool { return s[i].wantsTrace }

// AtMost returns the sample with every path unreachable that may be so now. It reports whether any has got through, or been removed, after an outage.
func (s Sample) AtMost() (_ Sample, healed bool) {
	s = slices.Clone(s)
	for i, m := range s {
		last := m.lastSeen().lot
		if !m.removed() && (m.overtaken || last == dark || m.outage && last == unknown) {
			s[i].since = cutOff
		}
		// An outage may have paged before a later round took it over.
		yielded := last != dark && slices.ContainsFunc(m.seen, func(t turn) bool { return t.lot == dark && m.heldAt(t.at) })
		healed = healed || m.healed || yielded || m.outage && m.removed()
	}
	return s, healed
}

// EachBreak visits the unreachable ones of so many paths, with the hops between which they vanish. One that is refused or loops loses none.
func (s Sample) EachBreak(paths uint32, visit func(vp route.VP, after, lost route.Addr, refused bool, paths float64)) {
	share := s.shares(paths)
	for i, m := range s {
		switch r := cmp.Or(m.cut, &m.new.Route); {
		case !s.IsCutOff(i) || m.cut == nil && !m.broken():
		case r.Stop == route.Dark && m.astray: // on another way, it lacks hops before the break too
			visit(m.vp, r.Last(), m.lostHop, false, share(&s[i]))
		case r.Stop == route.Dark && r.Last().Answers():
			visit(m.vp, r.Last(), firstLost(m.usual, *r), false, share(&s[i]))
		case r.Stop == route.Unreachable, r.Stop == route.Loop:
			visit(m.vp, turnedAt(*r), route.Silent, true, share(&s[i]))
		default:
			visit(m.vp, route.Silent, route.Silent, false, share(&s[i]))
		}
	}
}

// turnedAt returns a route's last hop or, since a trace may end anywhere in a loop, the lowest of that.
func turnedAt(r route.Route) route.Addr {
	at := r.Last()
	if r.Stop == route.Loop && at.Answers() {
		for _, hop := range r.Hops[slices.Index(r.Hops, at):] {
			if hop.Answers() && hop.Compare(at) < 0 {
				at = hop
			}
		}
	}
	return at
}
