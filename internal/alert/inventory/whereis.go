package inventory

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// FaultIn reports whether a fault may be in an area. Suspects count only while its cause is a guess.
func (t Territory) FaultIn(area alert.Area, c *api.Cause, suspects ...*api.Suspect) bool {
	if slices.ContainsFunc(append(t.NetworksOf(c), t.PlacesOf(c)...), area.Has) {
		return true
	}
	return !c.GetSure() && slices.ContainsFunc(suspects, func(s *api.Suspect) bool {
		return slices.ContainsFunc(t.LinkInto(route.Silent, AddrOf(s)), area.Has)
	})
}

// Presence returns a test of whether a cause is at a hop or, if that is empty, in an AS or at its border.
func (d *Book) Presence(ctx context.Context, hop string, as route.ASN) (func(*api.Cause, ...*api.Suspect) api.Presence, error) {
	inv, _, err := d.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	t, area := d.Annotator().Territory, alert.Area{ASNs: []uint32{uint32(as)}}
	if hop != "" {
		if _, err := wire.ParsePrefix(hop); err != nil && inv.Own(hop) == nil {
			return nil, host.Refuse(connect.CodeInvalidArgument, "%q is not an address, a prefix or a name in the inventory", hop)
		}
		area = inv.Area(hop)
	}
	return func(c *api.Cause, suspects ...*api.Suspect) api.Presence {
		switch {
		case !t.FaultIn(area, c, suspects...):
			return api.Presence_PRESENCE_UNSPECIFIED
		case !slices.ContainsFunc(t.surePlacesOf(c), area.Has):
			return api.Presence_PRESENCE_PERHAPS
		}
		return api.Presence_PRESENCE_SURELY
	}, nil
}

// surePlacesOf leaves out the owners that are guessed, and the ends of a change in the routes to an origin, which are only where it shows.
func (t Territory) surePlacesOf(c *api.Cause) (places []alert.Place) {
	if !c.GetSure() {
		return nil
	} else if c.GetKind() == api.CauseKind_CAUSE_KIND_ORIGIN {
		return t.NetworksOf(c)
	}
	near, far := t.sidesOf(c)
	return append(t.PlacesOf(c), slices.DeleteFunc(t.NetworksOf(c), func(p alert.Place) bool {
		known := owner{AS: route.ASN(p.AS)}
		return !slices.Contains(c.GetAsns(), p.AS) && near != known && far != known
	})...)
}

// Concerns reports whether a fault is where a rule looks. One that cannot be placed may be, and must not go untold.
func (t Territory) Concerns(r alert.Rule, c *api.Cause) bool {
	l := t.Locality(c)
	if l == nil || l.GetSide() == api.Side_SIDE_UNKNOWN {
		return true
	}
	there := t.FaultIn(t.Networks.area(r.Neighbours), c)
	return (len(r.Where) == 0 || slices.Contains(r.Where, api.Name(l.GetSide()))) && (len(r.Neighbours) == 0 || there)
}

// area resolves AS numbers and kinds of neighbour.
func (all networks) area(neighbours []string) (area alert.Area) {
	for _, text := range neighbours {
		if as, _ := wire.ParseASN(text); as != 0 {
			area.ASNs = append(area.ASNs, uint32(as))
			continue
		}
		for _, n := range all.sorted {
			if api.Name(n.GetRelation()) == text {
				area.ASNs = append(area.ASNs, n.GetAsn())
			}
		}
	}
	return area
}

func (inv Table) Area(hops ...string) alert.Area {
	return alert.Area{Hops: hops, Scope: inv.Scope(hops)}
}

// NetworksOf returns the ASes that a cause names, and those on either side of its link.
func (t Territory) NetworksOf(c *api.Cause) (places []alert.Place) {
	for _, as := range c.GetAsns() {
		places = append(places, alert.Place{AS: as})
	}
	if kind := c.GetKind(); len(c.GetEnds()) > 0 && kind != api.CauseKind_CAUSE_KIND_ROUTER && kind != api.CauseKind_CAUSE_KIND_ORIGIN {
		near, far := t.sidesOf(c)
		places = append(places, alert.Place{AS: uint32(near.AS)}, alert.Place{AS: uint32(far.AS)})
	}
	return places
}

// HasPort reports whether a cause names one link.
func HasPort(c *api.Cause) bool {
	ends := c.GetEnds()
	return len(ends) > 0 && c.GetKind() != api.CauseKind_CAUSE_KIND_ROUTER && !ends[len(ends)-1].GetRouterOnly()
}

// PlacesOf returns a cause's router, or both ends of its link.
func (t Territory) PlacesOf(c *api.Cause) (places []alert.Place) {
	before := route.Silent
	for _, end := range c.GetEnds() {
		if end.GetRouterOnly() || c.GetKind() == api.CauseKind_CAUSE_KIND_ROUTER {
			places = append(places, t.RouterAt(AddrOf(end)))
		} else {
			places = append(places, t.LinkInto(before, AddrOf(end))...)
		}
		before = AddrOf(end)
	}
	return places
}

func (t Territory) PlaceAt(addr route.Addr) alert.Place {
	as := cmp.Or(t.Networks.told[addr], t.Origins.Of(addr))
	if !t.Ours(as) { // a neighbour may have numbered our port
		as = cmp.Or(t.Told(addr), as)
	}
	return alert.Place{Addr: addr, AS: uint32(as), Names: t.Inventory.Ports[addr].Names()}
}

// RouterAt is the router that answers from an address, without the link by which probes came to it.
func (t Territory) RouterAt(addr route.Addr) alert.Place {
	p, port := t.PlaceAt(addr), t.Inventory.Ports[addr]
	p.RouterOnly, p.Names, p.Port = true, port.RouterOnly().Names(), port.Name != "" && !t.Inventory.Loopback(addr)
	return p
}

// LinkInto returns a hop, and the port by which probes leave for it if that is known. The hop before it may be silent.
func (t Territory) LinkInto(before, hop route.Addr) []alert.Place {
	if exit, ok := t.Inventory.Exit(before, hop); ok {
		return []alert.Place{t.PlaceAt(hop), t.PlaceAt(exit)}
	}
	return []alert.Place{t.PlaceAt(hop)}
}

// Knows reports whether the inventory has either end of the link into a hop.
func (t Territory) Knows(hop route.Addr) bool {
	_, faced := t.Inventory.Exit(route.Silent, hop)
	return faced || t.Inventory.Listed(hop)
}

// Scope resolves a window's hops.
func (inv Table) Scope(hops []string) alert.Scope {
	scope := alert.Scope{Ports: map[string]bool{}}
	for _, hop := range hops {
		prefix, err := wire.ParsePrefix(hop)
		if err != nil {
			scope.Private = scope.Private || slices.ContainsFunc(inv.Own(hop), route.Addr.Local)
			for _, port := range inv.Ports { // the name may be in another maker's spelling
				if port.Called(hop) && !port.RouterOnly().Called(hop) {
					scope.Ports[port.String()] = true
				}
			}
			continue
		}
		scope.Private = scope.Private || AllLocal(prefix)
		for addr, port := range inv.Ports {
			if port.Router != "" && port.Name != "" && prefix.Contains(addr.IP()) {
				scope.Ports[port.String()] = true
			}
		}
	}
	return scope
}

// AllLocal reports whether a prefix begins and ends among the private addresses.
func AllLocal(p netip.Prefix) bool {
	first := route.AddrOf(p.Masked().Addr())
	last := first
	for bit := range p.Addr().BitLen() - p.Bits() {
		last[len(last)-1-bit/8] |= 1 << (bit % 8)
	}
	return first.Local() && last.Local()
}
