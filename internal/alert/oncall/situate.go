package oncall

import (
	"cmp"
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/heard"
)

// situate finds where an event is, as far as a window can ask. No window names more than so many vantage points.
func (l *looking) situate(s *alert.Sight, inv inventory, vantagePoints int) (err error) {
	e, t := s.Event, l.annotator().territory
	t.inventory, s.Scopes = inv, l.scopes(inv)
	if n := int(e.GetTally().GetVantagePoints()); n > 0 && n <= vantagePoints {
		if s.VantagePoints, err = l.vantagePoints(e); err != nil {
			return err
		}
	}
	if e.GetCause().GetSure() {
		s.Places = t.placesOf(e.GetCause())
	}
	var m movement
	if e.GetTally().GetReported() > 0 && l.state.NeedsShifts(s) {
		m, err = remember(l, asItMatches(s, shiftsOfPaths), lifeOf(e), func() (movement, error) {
			sample, paths, err := l.sampleOf(l.ctx, e, nil, shiftsRead, true)
			return movementOf(sample, paths), err
		})
	}
	t.addCause(&s.Site, e, m)
	t.addShifts(&s.Site, e, m)
	said, failed := l.messagesOf(t, e)
	t.addSpoken(&s.Site, e.GetCause(), m, said)
	return cmp.Or(err, failed)
}

func (l *looking) scopes(inv inventory) map[string]alert.Scope {
	scopes := map[string]alert.Scope{}
	for _, w := range l.state.Windows {
		if plan := w.Plan.Is; !w.Sealed && wire.Time(plan.GetStart()) <= l.now {
			q := question{topic: scopeOfHops, rule: strings.Join(plan.GetHops(), "\n")}
			scopes[plan.GetName()], _ = remember(l, q, describeEvery, func() (alert.Scope, error) { return inv.scope(plan.GetHops()), nil })
		}
	}
	return scopes
}

// addSpoken sets routers' words against a guess. A link that only other paths left may be the guess in another direction or IP version.
func (t territory) addSpoken(site *alert.Site, c *api.Cause, m movement, said []heard.Message) {
	guess := lastEnd(c)
	for _, message := range said {
		site.Spoken = append(site.Spoken, alert.Place{AS: uint32(message.AS)})
		for _, addr := range message.About {
			for _, end := range t.inventory.bothEnds(addr) {
				site.Spoken = append(site.Spoken, t.placeAt(end))
				site.Disputed = site.Disputed || !c.GetSure() && end != guess && m.left[end] && !m.apart(guess, end)
			}
		}
	}
}

// movement is what some of an event's paths did.
type movement struct {
	shifts []digest.Shift
	// taken has the hops that none left. forks are the last that paths kept.
	left, taken, forks map[route.Addr]bool
}

func movementOf(sample digest.Sample, paths []*api.Path) movement {
	m := movement{left: map[route.Addr]bool{}, taken: map[route.Addr]bool{}, forks: map[route.Addr]bool{}}
	m.shifts, _ = sample.Shifts()
	for _, shift := range m.shifts {
		for _, hop := range shift.Left {
			m.left[hop], m.taken[hop] = true, false
		}
		for _, hop := range shift.Taken {
			m.taken[hop] = !m.left[hop]
		}
	}
	for _, p := range paths {
		was, is, fork := hopsOf(p.GetOldRoute()).Hops, hopsOf(p.GetNewRoute()).Hops, route.Silent
		for i := 0; i < min(len(was), len(is)) && (was[i] == is[i] || !was[i].Answers() || !is[i].Answers()); i++ {
			if was[i] == is[i] {
				fork = cmp.Or(is[i], fork)
			}
		}
		m.forks[fork] = true
	}
	return m
}

// apart reports whether paths left each of two hops, and none left both.
func (m movement) apart(a, b route.Addr) bool {
	return m.left[a] && m.left[b] && !slices.ContainsFunc(m.shifts, func(s digest.Shift) bool { return slices.Contains(s.Left, a) && slices.Contains(s.Left, b) })
}

// misses reports whether a cause is at a hop that no path left, such as one of the detour, and is not the router at which they turned off.
func (m movement) misses(c *api.Cause) bool {
	hop := lastEnd(c)
	return hop.Answers() && !m.left[hop] && (hasPort(c) || !m.forks[hop])
}

// addCause weighs an event's cause and suspects against what its paths did.
func (t territory) addCause(site *alert.Site, e *api.Event, m movement) {
	c, last := e.GetCause(), lastEnd(e.GetCause())
	router := c.GetKind() == api.CauseKind_CAUSE_KIND_ROUTER
	site.AtRouter = router && c.GetSure()
	// A guess may be one part of a wider fault. Where all its link's addresses are known, the shifts tell.
	if !c.GetSure() && (!hasPort(c) || !m.left[last] || !t.knows(last)) {
		site.Places = t.placesOf(c)
	}
	site.Places = append(site.Places, t.networksOf(c)...)
	if !c.GetSure() && m.taken[last] && c.GetKind() != api.CauseKind_CAUSE_KIND_ORIGIN {
		for i, p := range site.Places {
			site.Places[i].Detour = !p.Addr.Answers() || !m.forks[p.Addr]
		}
	}
	for _, suspect := range e.GetSuspects() {
		hop := addrOf(suspect)
		// With no inventory to tell, this may be the cause as it shows in the other direction or IP version.
		switch twin := m.apart(last, hop) && (!t.knows(hop) || !t.knows(last)); {
		case m.taken[hop]:
			site.Places = append(site.Places, t.detour(c, hop)...)
		case twin && router, !c.GetSure() && m.forks[hop] && !m.left[hop]:
			site.Places = append(site.Places, t.routerAt(hop))
		case twin, !c.GetSure() && len(m.shifts) == 0:
			site.Places = append(site.Places, t.linkInto(route.Silent, hop)...)
		}
	}
}

// addShifts leaves out the hops that paths left for a fault that is surely on one link, since they leave every hop on the way to it.
// Beside a guess such hops are bystanders. On a path that shows the guess in another direction or IP version, all but the first are.
func (t territory) addShifts(site *alert.Site, e *api.Event, m movement) {
	c := e.GetCause()
	pinned, guess, missed := c.GetSure() && hasPort(c), lastEnd(c), m.misses(c)
	site.Guessed = t.placesOf(c)
	for _, shift := range m.shifts {
		if missed {
			site.Stretches = append(site.Stretches, t.stretch(shift.Left, e.GetSuspects()))
		}
		var places []alert.Place
		first := slices.Index(shift.Left, guess)
		last := first
		if first >= 0 && !hasPort(c) { // a router goes with the link into it, or the one out of it
			last++
		}
		for i, hop := range slices.Concat(shift.Left, shift.Taken) {
			if m.taken[hop] {
				places = append(places, t.detour(c, hop)...)
			} else if !pinned {
				for _, p := range t.linkInto(route.Silent, hop) {
					p.Bystander = c.GetKind() != api.CauseKind_CAUSE_KIND_UNSPECIFIED && (missed || i < first || i > max(last, 0))
					places = append(places, p)
				}
			}
		}
		site.Shifts = append(site.Shifts, places)
	}
}

// stretch returns the links into those of some hops that are suspects, or into all if the suspects clear none.
func (t territory) stretch(hops []route.Addr, suspects []*api.Suspect) alert.Stretch {
	var all, suspected alert.Stretch
	for _, hop := range hops {
		link := t.linkInto(route.Silent, hop)
		if all = append(all, link); slices.ContainsFunc(suspects, func(s *api.Suspect) bool { return addrOf(s) == hop }) {
			suspected = append(suspected, link)
		}
	}
	if len(suspected) > 0 && len(suspects) < event.MostSuspects {
		return suspected
	}
	return all
}

// lastEnd is silent for a cause that has none.
func lastEnd(c *api.Cause) route.Addr {
	if ends := c.GetEnds(); len(ends) > 0 {
		return addrOf(ends[len(ends)-1])
	}
	return route.Silent
}

func (t territory) detour(c *api.Cause, hop route.Addr) []alert.Place {
	places := t.linkInto(route.Silent, hop)
	for i := range places {
		places[i].Detour = c.GetKind() != api.CauseKind_CAUSE_KIND_UNSPECIFIED
	}
	return places
}
