package maintenance

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/heard"
)

// AddSpoken sets routers' words against a guess. A link that only other paths left may be the guess in another direction or IP version.
func AddSpoken(t inventory.Territory, site *alert.Site, c *api.Cause, m Movement, said []heard.Message) {
	guess := LastEnd(c)
	for _, message := range said {
		site.Spoken = append(site.Spoken, alert.Place{AS: uint32(message.AS)})
		for _, addr := range message.About {
			for _, end := range t.Inventory.BothEnds(addr) {
				site.Spoken = append(site.Spoken, t.PlaceAt(end))
				site.Disputed = site.Disputed || !c.GetSure() && end != guess && m.left[end] && !m.apart(guess, end)
			}
		}
	}
}

// Movement is what some of an event's paths did.
type Movement struct {
	shifts []digest.Shift
	// taken has the hops that none left. forks are the last that paths kept.
	left, taken, forks map[route.Addr]bool
	// before has the hop that came before each on the old routes.
	before map[route.Addr]route.Addr
}

func MovementOf(sample digest.Sample, paths []*api.Path) Movement {
	m := Movement{left: map[route.Addr]bool{}, taken: map[route.Addr]bool{}, forks: map[route.Addr]bool{}, before: map[route.Addr]route.Addr{}}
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
		was, is, fork := host.HopsOf(p.GetOldRoute()).Hops, host.HopsOf(p.GetNewRoute()).Hops, route.Silent
		for i := 0; i < min(len(was), len(is)) && (was[i] == is[i] || !was[i].Answers() || !is[i].Answers()); i++ {
			if was[i] == is[i] {
				fork = cmp.Or(is[i], fork)
			}
		}
		m.forks[fork] = true
		for i := 1; i < len(was); i++ {
			m.before[was[i]] = cmp.Or(m.before[was[i]], was[i-1])
		}
	}
	return m
}

// apart reports whether paths left each of two hops, and none left both.
func (m Movement) apart(a, b route.Addr) bool {
	return m.left[a] && m.left[b] && !slices.ContainsFunc(m.shifts, func(s digest.Shift) bool { return slices.Contains(s.Left, a) && slices.Contains(s.Left, b) })
}

// misses reports whether a cause is at a hop that no path left, such as one of the detour, and is not the router at which they turned off.
func (m Movement) misses(c *api.Cause) bool {
	hop := LastEnd(c)
	return hop.Answers() && !m.left[hop] && (inventory.HasPort(c) || !m.forks[hop])
}

// AddCause weighs an event's cause and suspects against what its paths did.
func AddCause(t inventory.Territory, site *alert.Site, e *api.Event, m Movement) {
	c, last := e.GetCause(), LastEnd(e.GetCause())
	router := c.GetKind() == api.CauseKind_CAUSE_KIND_ROUTER
	site.AtRouter = router && c.GetSure()
	// A guess may be one part of a wider fault. Where all its link's addresses are known, the shifts tell.
	if !c.GetSure() && (!inventory.HasPort(c) || !m.left[last] || !t.Knows(last)) {
		site.Places = t.PlacesOf(c)
	}
	site.Places = append(site.Places, t.NetworksOf(c)...)
	if !c.GetSure() && m.taken[last] && c.GetKind() != api.CauseKind_CAUSE_KIND_ORIGIN {
		for i, p := range site.Places {
			site.Places[i].Detour = !p.Addr.Answers() || !m.forks[p.Addr]
		}
	}
	for _, suspect := range e.GetSuspects() {
		hop := inventory.AddrOf(suspect)
		// With no inventory to tell, this may be the cause as it shows in the other direction or IP version.
		switch twin := m.apart(last, hop) && (!t.Knows(hop) || !t.Knows(last)); {
		case m.taken[hop]:
			site.Places = append(site.Places, detour(t, c, hop)...)
		case twin && router, !c.GetSure() && m.forks[hop] && !m.left[hop]:
			site.Places = append(site.Places, t.RouterAt(hop))
		case twin, !c.GetSure() && len(m.shifts) == 0:
			site.Places = append(site.Places, t.LinkInto(route.Silent, hop)...)
		}
	}
}

// AddShifts leaves out the hops that paths left for a fault that is surely on one link, since they leave every hop on the way to it.
// Beside a guess such hops are bystanders. On a path that shows the guess in another direction or IP version, all but the first are.
func AddShifts(t inventory.Territory, site *alert.Site, e *api.Event, m Movement) {
	c := e.GetCause()
	pinned, guess, missed := c.GetSure() && inventory.HasPort(c), LastEnd(c), m.misses(c)
	site.Guessed, site.Candidates = t.PlacesOf(c), m.candidates(t, e)
	for _, shift := range m.shifts {
		if m.left[guess] && slices.Contains(shift.Unrouted, guess) { // other paths show where its route was lost
			shift.Left = []route.Addr{guess}
		}
		if missed {
			site.Stretches = append(site.Stretches, stretch(t, shift.Left, e.GetSuspects()))
		}
		var places []alert.Place
		first := slices.Index(shift.Left, guess)
		last := first
		if first >= 0 && !inventory.HasPort(c) { // a router goes with the link into it, or the one out of it
			last++
		}
		for i, hop := range slices.Concat(shift.Left, shift.Taken) {
			if m.taken[hop] {
				places = append(places, detour(t, c, hop)...)
			} else if !pinned {
				for _, p := range t.LinkInto(route.Silent, hop) {
					p.Bystander = c.GetKind() != api.CauseKind_CAUSE_KIND_UNSPECIFIED && (missed || i < first || i > max(last, 0))
					places = append(places, p)
				}
			}
		}
		site.Shifts = append(site.Shifts, places)
	}
}

// candidates returns the suspects that explain as much as a guess does: most of the paths that left the guess left them too.
// If the guess is on no hop that paths left, most of those of its IP version must have.
func (m Movement) candidates(t inventory.Territory, e *api.Event) (all []alert.Candidate) {
	c, guess := e.GetCause(), LastEnd(e.GetCause())
	if c.GetSure() || !guess.Answers() || c.GetKind() == api.CauseKind_CAUSE_KIND_ORIGIN {
		return nil
	}
	theirs := slices.DeleteFunc(slices.Clone(m.shifts), func(s digest.Shift) bool {
		return len(s.Left) == 0 || m.left[guess] && !slices.Contains(s.Left, guess) || s.Left[0].IP().Is4() != guess.IP().Is4()
	})
	for _, suspect := range e.GetSuspects() {
		hop, left := inventory.AddrOf(suspect), 0
		for _, s := range theirs {
			if slices.Contains(s.Left, hop) {
				left++
			}
		}
		if left > 0 && 4*left >= 3*len(theirs) {
			all = append(all, alert.Candidate{Hop: hop, Places: append(t.LinkInto(route.Silent, hop), t.RouterAt(m.before[hop]))})
		}
	}
	return all
}

// stretch returns the links into those of some hops that are suspects, or into all if the suspects clear none.
func stretch(t inventory.Territory, hops []route.Addr, suspects []*api.Suspect) alert.Stretch {
	var all, suspected alert.Stretch
	for _, hop := range hops {
		link := t.LinkInto(route.Silent, hop)
		if all = append(all, link); slices.ContainsFunc(suspects, func(s *api.Suspect) bool { return inventory.AddrOf(s) == hop }) {
			suspected = append(suspected, link)
		}
	}
	if len(suspected) > 0 && len(suspects) < event.MostSuspects {
		return suspected
	}
	return all
}

// LastEnd is silent for a cause that has none.
func LastEnd(c *api.Cause) route.Addr {
	if ends := c.GetEnds(); len(ends) > 0 {
		return inventory.AddrOf(ends[len(ends)-1])
	}
	return route.Silent
}

func detour(t inventory.Territory, c *api.Cause, hop route.Addr) []alert.Place {
	places := t.LinkInto(route.Silent, hop)
	for i := range places {
		places[i].Detour = c.GetKind() != api.CauseKind_CAUSE_KIND_UNSPECIFIED
	}
	return places
}
