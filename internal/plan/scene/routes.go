package scene

import (
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
)

// AtSite reports whether a route is in one of the event's cells.
func (e *Footprint) AtSite(r route.Route) bool {
	return slices.ContainsFunc(e.sites, func(q *Site) bool { return q.Cell.Holds(r) })
}

// Regained reports whether a change takes a path back into one of the event's cells.
func (e *Footprint) Regained(old, next route.Route) bool {
	return slices.ContainsFunc(e.sites, func(q *Site) bool { return q.Cell.Holds(next) && !q.Cell.Holds(old) })
}

// Spared reports whether a route is as the event's were before it: through one of its cells, and on no detour.
func (e *Footprint) Spared(r route.Route) bool {
	onDetour := func(h route.Addr) bool { return 2*e.joined[h] > e.lessons }
	return !r.Stop.Broken() && e.AtSite(r) && (e.OnlyCuts() || !slices.ContainsFunc(r.Hops, onDetour))
}

// OnDetour reports whether a route has a hop that most lessons have joined.
func (e *Footprint) OnDetour(r route.Route) bool {
	return slices.ContainsFunc(r.Hops, func(h route.Addr) bool { return 2*e.joined[h] > e.lessons })
}

// OffDetour reports whether a change leaves a hop of the event's detour. A few odd paths may have joined one that most have left.
func (e *Footprint) OffDetour(c *Change) bool {
	return c.leaves(func(h route.Addr) bool { return e.joined[h] > e.left[h] })
}

// SharesDetour reports whether a change has joined a hop that a fair share of the event's have.
func (e *Footprint) SharesDetour(c *Change) bool {
	return slices.ContainsFunc(c.Marks, func(m cause.Mark) bool { return m.Joined && 3*e.joined[m.Hop] > e.lessons })
}

// AvoidedBy reports whether the event's root is a new border, and a change shows no sign of it.
func (e *Footprint) AvoidedBy(c *Change) bool {
	return len(e.sites) > 0 && e.sites[0].Gained != nil && !e.SharesDetour(c) && c.Spell().Avoids(*e.sites[0].Gained, e.p.Atlas.AS)
}

// Likeness says how far a change has left and joined the hops that the event's traces did. Each counts for more the commoner it is among those.
func (e *Footprint) Likeness(c *Change) (likeness float64) {
	for _, m := range c.Marks {
		n := e.left[m.Hop]
		if m.Joined {
			n = e.joined[m.Hop]
		}
		likeness += math.Log1p(100 * float64(n) / float64(e.lessons+1))
	}
	return likeness
}

// BypassedBy reports whether a change takes a path round the event's cut, and through its sites as before.
func (e *Footprint) BypassedBy(c *Change) bool {
	return !c.New.Stop.Broken() && e.OnlyCuts() &&
		slices.ContainsFunc(e.sites, func(q *Site) bool { return q.Cell.Holds(c.Old) }) &&
		!slices.ContainsFunc(e.sites, func(q *Site) bool { return q.Cell.Left(c.Old, c.New) })
}

// MendedBy reports whether a change only ends a cut, on a route that the event has spared. It is known by the hop
// at which the path broke off, but has not left that.
func (e *Footprint) MendedBy(c *Change) bool {
	return c.Old.Stop.Broken() && !e.Example.Old.Stop.Broken() && e.Spared(c.New) &&
		!slices.ContainsFunc(route.Diff(c.Old, c.New), func(z route.Zone) bool { return slices.ContainsFunc(z.Old, route.Addr.Answers) })
}

// BarredOnly reports whether a route has left the event's detour for a part of the old way, and keeps off its sites only because a later failure has taken those.
func (e *Footprint) BarredOnly(r route.Route) bool {
	mostLeft := func(o *Footprint, h route.Addr) bool { return 2*o.left[h] > o.lessons }
	if r.Stop.Broken() || e.OnDetour(r) || !slices.ContainsFunc(r.Hops, func(h route.Addr) bool { return mostLeft(e, h) }) {
		return false
	}
	return slices.ContainsFunc(e.p.live, func(o *Footprint) bool {
		return o.Began > e.Began && o.Opened != 0 && o.wide && slices.ContainsFunc(e.sites, func(q *Site) bool { return mostLeft(o, q.Cell.Hop) })
	})
}

// OnlyPasses reports whether a route still avoids a hop that the event took the path off, and either keeps a part of the
// detour, or that hop has not answered since.
func (e *Footprint) OnlyPasses(was, r route.Route) bool {
	return !r.Stop.Broken() && slices.ContainsFunc(route.Diff(was, r), func(z route.Zone) bool {
		detoured := slices.ContainsFunc(z.Joined(), func(h route.Addr) bool { return 2*e.joined[h] > e.lessons && !was.Crosses(h) })
		return slices.ContainsFunc(z.Left(), func(h route.Addr) bool {
			return 2*e.left[h] > e.lessons && !r.Crosses(h) && (detoured || e.mayBeDown(h))
		})
	})
}

// mayBeDown reports whether a hop has been silent since the event rerouted its paths, and should answer once they are back.
func (e *Footprint) mayBeDown(hop route.Addr) bool {
	heard := e.p.evidence.Heard(hop)
	answered := heard != 0 || slices.ContainsFunc(e.sites, func(q *Site) bool { return slices.Contains(q.Rivals, hop) })
	return answered && heard <= e.Began && !e.OnlyCuts() && len(e.hostsAt(hop)) == 0
}

// hostsAt returns the earlier events that had a hop on their detours as this one began, and have been undone.
func (e *Footprint) hostsAt(hop route.Addr) (hosts []*Footprint) {
	for _, host := range e.p.ended {
		if host.Opened != 0 && host.joined[hop] > host.left[hop] && cause.During(host.Event, e.Event) && e.p.Find(host.ID) == nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// WasGuest reports whether only one of those had brought a path to a hop, so that it will not come back there.
func (e *Footprint) WasGuest(o Path, hop route.Addr) bool {
	return slices.ContainsFunc(e.hostsAt(hop), func(host *Footprint) bool {
		return host.Ledger().Account(o.V.VantagePoint).State(o.Dest).Reported()
	})
}
