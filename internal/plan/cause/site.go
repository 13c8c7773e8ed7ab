// Package cause covers the places at which paths have moved with the fewest happenings that explain them.
package cause

import (
	"hash/fnv"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

// Cell is the paths that cross a hop, to one destination, to one origin, or to any.
type Cell struct {
	Hop route.Addr `cbor:"1,keyasint"`
	// Only is set for a local address, which means something at one vantage point alone.
	Only route.VP `cbor:"2,keyasint,omitempty"`
	// Past says that moved paths still come to the hop, and break off or turn away after it.
	Past   bool         `cbor:"3,keyasint,omitempty"`
	Origin atlas.Origin `cbor:"4,keyasint,omitempty"`
	Dest   route.Addr   `cbor:"5,keyasint"`
}

// Wide reports whether the cell has all the hop's paths.
func (c Cell) Wide() bool { return c.Origin == 0 }

// Admits reports whether a path is in the cell, if it crosses the hop.
func (c Cell) Admits(vp route.VP, dest route.Addr, origin atlas.Origin) bool {
	return (c.Only == "" || c.Only == vp) && (c.Wide() || c.Origin == origin) && (!c.Dest.Answers() || c.Dest == dest)
}

// Covers reports whether a cell has all of another's paths.
func (c Cell) Covers(o Cell) bool {
	return c.Hop == o.Hop && c.Past == o.Past && c.Admits(o.Only, o.Dest, o.Origin)
}

// Left reports whether a change took its path off the cell's hop, or off its way on from there.
func (c Cell) Left(old, next route.Route) bool {
	if c.Past && old.Crosses(c.Hop) && !c.endsAt(old) && (c.endsAt(next) || c.unheard(old, next)) {
		return true
	}
	return slices.ContainsFunc(route.Moves(old, next), c.Has)
}

// Has reports whether a zone is at the cell's hop.
func (c Cell) Has(z route.Zone) bool {
	if c.Past {
		return z.Branch == c.Hop
	}
	return slices.Contains(z.Left(), c.Hop)
}

// Holds reports whether a route is as the cell's were before they moved.
func (c Cell) Holds(r route.Route) bool { return r.Crosses(c.Hop) && (!c.Past || !c.endsAt(r)) }

// endsAt allows for a router between the hop and the break, which a trace may or may not have heard.
func (c Cell) endsAt(r route.Route) bool {
	n := len(r.Hops)
	return r.Stop.Broken() && (r.At(n) == c.Hop || r.At(n-1) == c.Hop)
}

// unheard reports whether a route has gone dark just before the hop. A router that rations its refusals is silent to most traces.
func (c Cell) unheard(old, next route.Route) bool {
	return next.Stop == route.Dark && !old.Stop.Broken() && next.Last() == old.At(slices.Index(old.Hops, c.Hop))
}

// SiteID names a site for one round.
type SiteID uint64

// Site is a cell in which paths are known to have moved.
type Site struct {
	ID   SiteID `cbor:"1,keyasint"`
	Cell Cell   `cbor:"2,keyasint"`
	// Seen is its first sign. Samples from before Restarted were taken while routers were converging.
	Seen      route.Time `cbor:"3,keyasint"`
	Restarted route.Time `cbor:"4,keyasint,omitempty"`
	// Paths is about how many the cell has in all shards, and First the fair samples that made it a site.
	Paths int          `cbor:"5,keyasint,omitempty"`
	First belief.Count `cbor:"6,keyasint"`
	// Moved is about how many of them have moved.
	Moved int `cbor:"7,keyasint,omitempty"`
	// Dark says that its moved paths fall silent.
	Dark bool `cbor:"8,keyasint,omitempty"`
	// Held is a time at which its paths were still in place, if one is known.
	Held route.Time `cbor:"9,keyasint,omitempty"`
	// Unheard says that only imported routes ever had its hop.
	Unheard bool `cbor:"10,keyasint,omitempty"`
	// Implied says that no roll call was needed, since the event's keys led to it.
	Implied bool `cbor:"12,keyasint,omitempty"`
	// Scattered says that few of its paths have moved, and that nothing tells them from the rest. Each waits for its own probe.
	Scattered bool `cbor:"13,keyasint,omitempty"`
	// Rivals are the other hops that had answered, and that its roll call found emptied. Any of them may be the one that has failed.
	Rivals []route.Addr `cbor:"14,keyasint,omitempty"`
	// AtRoot says that it lies on the border whose loss is its event's root, and OnTheWay that the root is a border elsewhere.
	AtRoot   bool `cbor:"31,keyasint,omitempty"`
	OnTheWay bool `cbor:"32,keyasint,omitempty"`
	// Gained is the new border, if any, that is its event's root.
	Gained *atlas.Border `cbor:"33,keyasint,omitempty"`
	// From is the event that had it before a split.
	From event.ID `cbor:"30,keyasint,omitempty"`
	// Spare are the hops of its first detour that no shard had heard before it was emptied.
	Spare []route.Addr `cbor:"40,keyasint,omitempty"`
	// Keys are the marks that best explain its changes. They are replaced, never modified.
	Keys []Key `cbor:"11,keyasint,omitempty"`
}

// NewSite returns the site of a cell from a time on.
func NewSite(c Cell, seen route.Time) Site {
	s, h := Site{Cell: c, Seen: seen}, fnv.New64a()
	data, _ := codec.Marshal(s) // plain data always encodes
	h.Write(data)
	s.ID = SiteID(h.Sum64())
	return s
}

// Empty reports whether all of the cell's paths have left.
func (s *Site) Empty() bool { return s.Moved*10 >= s.Paths*9 }

// SitesOf returns the sites of an event's latest round. An event from format 1 has only leads, which will do.
// A small one at a busy hop has none, and is placed by its example.
func SitesOf(e *event.Event) (sites []Site) {
	if len(e.Evidence) > 0 && codec.Unmarshal(e.Evidence, &sites) == nil {
		return sites
	}
	leads, zones := e.Leads, route.Moves(e.Example.Old, e.Example.New)
	if len(leads) == 0 && len(zones) > 0 && len(zones[0].Left()) > 0 {
		leads = []event.Lead{{Hop: zones[0].Left()[0]}}
		if leads[0].Hop.Local() {
			leads[0].Only = e.Example.VP
		}
	}
	for _, lead := range leads {
		if !lead.Hole && onDetour(e, lead.Hop) {
			continue
		}
		cell := Cell{Hop: lead.Hop, Only: lead.Only, Past: lead.Hole, Origin: atlas.Origin(e.Origin)}
		// Where paths only gained hops, the lead is one that they still cross. What they left is the way on from the branch.
		for _, z := range zones {
			if !lead.Hole && slices.Contains(z.Left(), lead.Hop) && e.Example.New.Crosses(lead.Hop) && z.Branch.Answers() {
				if cell.Hop, cell.Past, cell.Only = z.Branch, true, ""; z.Branch.Local() {
					cell.Only = e.Example.VP
				}
			}
		}
		s := NewSite(cell, e.Began)
		s.Dark = lead.Hole || e.Dark || e.Example.New.Stop == route.Dark
		sites = append(sites, s)
	}
	return sites
}

// onDetour reports whether the paths of an event from format 1 joined a hop. Late returns from an earlier one could make that a lead.
func onDetour(e *event.Event, hop route.Addr) bool {
	marked := func(m event.Mark) bool {
		return slices.ContainsFunc(e.Causes, func(cause []event.Mark) bool { return slices.Contains(cause, m) })
	}
	joined := func(h route.Addr) bool { return e.Example.New.Crosses(h) && !e.Example.Old.Crosses(h) }
	// The example may be such a return itself.
	typical := !slices.ContainsFunc(e.Example.New.Hops, func(h route.Addr) bool { return joined(h) && marked(event.Mark{Hop: h}) })
	return !marked(event.Mark{Hop: hop}) && (marked(event.Mark{Joined: true, Hop: hop}) || typical && joined(hop))
}
