package oncall

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// faultIn reports whether a fault may be in an area. Suspects count only while its cause is a guess.
func (t territory) faultIn(area alert.Area, c *api.Cause, suspects ...*api.Suspect) bool {
	if slices.ContainsFunc(append(t.networksOf(c), t.placesOf(c)...), area.Has) {
		return true
	}
	return !c.GetSure() && slices.ContainsFunc(suspects, func(s *api.Suspect) bool {
		return slices.ContainsFunc(t.linkInto(route.Silent, addrOf(s)), area.Has)
	})
}

// Presence returns a test of whether a cause is at a hop or, if that is empty, in an AS or at its border.
func (d *Desk) Presence(ctx context.Context, hop string, as route.ASN) (func(*api.Cause, ...*api.Suspect) api.Presence, error) {
	inv, _, err := d.readInventory(ctx)
	if err != nil {
		return nil, err
	}
	t, area := d.annotator().territory, alert.Area{ASNs: []uint32{uint32(as)}}
	if hop != "" {
		if _, err := wire.ParsePrefix(hop); err != nil && inv.Own(hop) == nil {
			return nil, refuse(connect.CodeInvalidArgument, "%q is not an address, a prefix or a name in the inventory", hop)
		}
		area = inv.area(hop)
	}
	return func(c *api.Cause, suspects ...*api.Suspect) api.Presence {
		switch {
		case !t.faultIn(area, c, suspects...):
			return api.Presence_PRESENCE_UNSPECIFIED
		case !slices.ContainsFunc(t.surePlacesOf(c), area.Has):
			return api.Presence_PRESENCE_PERHAPS
		}
		return api.Presence_PRESENCE_SURELY
	}, nil
}

// surePlacesOf leaves out the owners that are guessed, and the ends of a change in the routes to an origin, which are only where it shows.
func (t territory) surePlacesOf(c *api.Cause) (places []alert.Place) {
	if !c.GetSure() {
		return nil
	} else if c.GetKind() == api.CauseKind_CAUSE_KIND_ORIGIN {
		return t.networksOf(c)
	}
	near, far := t.sidesOf(c)
	return append(t.placesOf(c), slices.DeleteFunc(t.networksOf(c), func(p alert.Place) bool {
		known := owner{as: route.ASN(p.AS)}
		return !slices.Contains(c.GetAsns(), p.AS) && near != known && far != known
	})...)
}

// concerns reports whether a fault is where a rule looks. One that cannot be placed may be, and must not go untold.
func (t territory) concerns(r alert.Rule, c *api.Cause) bool {
	l := t.locality(c)
	if l == nil || l.GetSide() == api.Side_SIDE_UNKNOWN {
		return true
	}
	there := t.faultIn(t.networks.area(r.Neighbours), c)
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

func (inv inventory) area(hops ...string) alert.Area {
	return alert.Area{Hops: hops, Scope: inv.scope(hops)}
}

// networksOf returns the ASes that a cause names, and those on either side of its link.
func (t territory) networksOf(c *api.Cause) (places []alert.Place) {
	for _, as := range c.GetAsns() {
		places = append(places, alert.Place{AS: as})
	}
	if kind := c.GetKind(); len(c.GetEnds()) > 0 && kind != api.CauseKind_CAUSE_KIND_ROUTER && kind != api.CauseKind_CAUSE_KIND_ORIGIN {
		near, far := t.sidesOf(c)
		places = append(places, alert.Place{AS: uint32(near.as)}, alert.Place{AS: uint32(far.as)})
	}
	return places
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
	as := cmp.Or(t.networks.told[addr], t.origins.Of(addr))
	if !t.ours(as) { // a neighbour may have numbered our port
		as = cmp.Or(t.told(addr), as)
	}
	return alert.Place{Addr: addr, AS: uint32(as), Names: t.inventory.Ports[addr].Names()}
}

// routerAt is the router that answers from an address, without the link by which probes came to it.
func (t territory) routerAt(addr route.Addr) alert.Place {
	p, port := t.placeAt(addr), t.inventory.Ports[addr]
	p.RouterOnly, p.Names, p.Port = true, port.RouterOnly().Names(), port.Name != "" && !t.inventory.Loopback(addr)
	return p
}

// linkInto returns a hop, and the port by which probes leave for it if that is known. The hop before it may be silent.
func (t territory) linkInto(before, hop route.Addr) []alert.Place {
	if exit, ok := t.inventory.Exit(before, hop); ok {
		return []alert.Place{t.placeAt(hop), t.placeAt(exit)}
	}
	return []alert.Place{t.placeAt(hop)}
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
