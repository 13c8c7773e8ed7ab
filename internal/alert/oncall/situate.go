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
)

// mostSuspects is how many an event lists. With fewer, it has left none out.
const mostSuspects = 5

// situate finds where an event is, as far as a window can ask. No window names more than so many vantage points.
func (l *looking) situate(s *alert.Sight, inv inventory, vantagePoints int) (err error) {
	e, t := s.Event, l.annotator().territory
	t.inventory, s.Scopes = inv, map[string]alert.Scope{}
	for _, w := range l.state.Windows {
		if plan := w.Plan.Is; !w.Sealed && wire.Time(plan.GetStart()) <= l.now {
			q := question{topic: scopeOfHops, rule: strings.Join(plan.GetHops(), "\n")}
			s.Scopes[plan.GetName()], _ = remember(l, q, describeEvery, func() (alert.Scope, error) { return inv.scope(plan.GetHops()), nil })
		}
	}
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
	t.addShifts(&s.Site, e.GetCause(), m)
	return err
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

// addCause weighs an event's cause and suspects against what its paths did.
func (t territory) addCause(site *alert.Site, e *api.Event, m movement) {
	c, last := e.GetCause(), route.Silent
	if ends := c.GetEnds(); len(ends) > 0 {
		last = addrOf(ends[len(ends)-1])
	}
	router := c.GetKind() == api.CauseKind_CAUSE_KIND_ROUTER
	site.AtRouter = router && c.GetSure()
	// A guess may be one part of a wider fault. Where all its link's addresses are known, the shifts tell.
	if !c.GetSure() && (!hasPort(c) || !m.left[last] || !t.knows(last)) {
		site.Places = t.placesOf(c)
	}
	if len(c.GetEnds()) > 0 && !router && c.GetKind() != api.CauseKind_CAUSE_KIND_ORIGIN {
		near, far := t.sidesOf(c)
		site.Places = append(site.Places, alert.Place{AS: uint32(near.as)}, alert.Place{AS: uint32(far.as)})
	}
	for _, suspect := range e.GetSuspects() {
		hop := addrOf(suspect)
		if c.GetKind() != api.CauseKind_CAUSE_KIND_UNSPECIFIED && len(e.GetSuspects()) < mostSuspects {
			site.Suspects = append(site.Suspects, t.linkInto(route.Silent, hop)...)
		}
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
func (t territory) addShifts(site *alert.Site, c *api.Cause, m movement) {
	pinned := c.GetSure() && hasPort(c)
	for _, shift := range m.shifts {
		var places []alert.Place
		for i, hop := range slices.Concat(shift.Left, shift.Taken) {
			if m.taken[hop] {
				places = append(places, t.detour(c, hop)...)
			} else if !pinned {
				for _, p := range t.linkInto(route.Silent, hop) {
					p.Downstream = i > 0
					places = append(places, p)
				}
			}
		}
		site.Shifts = append(site.Shifts, places)
	}
}

// hasPort reports whether a cause names one link.
func hasPort(c *api.Cause) bool {
	ends := c.GetEnds()
	return len(ends) > 0 && c.GetKind() != api.CauseKind_CAUSE_KIND_ROUTER && !ends[len(ends)-1].GetRouterOnly()
}

// placesOf returns a cause's router, or both ends of its link.
func (t territory) placesOf(c *api.Cause) (places []alert.Place) {
	before := route.Silent
	for _, end := range c.GetEnds() {
		if end.GetRouterOnly() || c.GetKind() == api.CauseKind_CAUSE_KIND_ROUTER {
			places = append(places, t.routerAt(addrOf(end)))
		} else {
			places = append(places, t.linkInto(before, addrOf(end))...)
		}
		before = addrOf(end)
	}
	return places
}

func (t territory) placeAt(addr route.Addr) alert.Place {
	return alert.Place{Addr: addr, AS: uint32(cmp.Or(t.networks.told[addr], t.origins.Of(addr))), Names: t.inventory.Ports[addr].Names()}
}

// routerAt is the router that answers from an address, without the link by which probes came to it.
func (t territory) routerAt(addr route.Addr) alert.Place {
	p, port := t.placeAt(addr), t.inventory.Ports[addr]
	p.RouterOnly, p.Names, p.Port = true, port.RouterOnly().Names(), port.Name != "" && t.inventory.Bits[addr] != addr.IP().BitLen()
	return p
}

// linkInto returns a hop, and the port by which probes leave for it if that is known. The hop before it may be silent.
func (t territory) linkInto(before, hop route.Addr) []alert.Place {
	if exit, ok := t.inventory.Exit(before, hop); ok {
		return []alert.Place{t.placeAt(hop), t.placeAt(exit)}
	}
	return []alert.Place{t.placeAt(hop)}
}

func (t territory) detour(c *api.Cause, hop route.Addr) []alert.Place {
	places := t.linkInto(route.Silent, hop)
	for i := range places {
		places[i].Detour = c.GetKind() != api.CauseKind_CAUSE_KIND_UNSPECIFIED
	}
	return places
}

// knows reports whether the inventory has either end of the link into a hop.
func (t territory) knows(hop route.Addr) bool {
	_, faced := t.inventory.Exit(route.Silent, hop)
	return faced || t.inventory.Listed(hop)
}

// scope resolves a window's hops.
func (inv inventory) scope(hops []string) alert.Scope {
	scope := alert.Scope{Ports: map[string]bool{}}
	for _, hop := range hops {
		prefix, err := wire.ParsePrefix(hop)
		if err != nil {
			scope.Private = scope.Private || slices.ContainsFunc(inv.Own(hop), route.Addr.Local)
			continue
		}
		scope.Private = scope.Private || allLocal(prefix)
		for addr, port := range inv.Ports {
			if port.Router != "" && port.Name != "" && prefix.Contains(addr.IP()) {
				scope.Ports[port.String()] = true
			}
		}
	}
	return scope
}
