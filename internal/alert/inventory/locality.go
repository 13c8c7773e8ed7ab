package inventory

import (
	"cmp"
	"maps"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Territory is all that is known of whose routers hops are on.
type Territory struct {
	Inventory Table
	Networks  networks
	Origins   *asn.Table
	// diverted has the destinations that foreign routes take elsewhere.
	diverted map[route.Addr]route.ASN
}

// owner is the AS of a router, or zero.
type owner struct {
	AS    route.ASN
	guess bool
}

func (t Territory) Ours(as route.ASN) bool { return slices.Contains(t.Networks.Own, as) }

// Told returns the AS that the operator has given an address to, or zero. The inventory holds their own routers.
func (t Territory) Told(hop route.Addr) route.ASN {
	if as := t.Networks.told[hop]; as != 0 || !t.Inventory.Listed(hop) || len(t.Networks.Own) == 0 {
		return as
	}
	return t.Networks.Own[0]
}

// OwnerOf names the AS of a hop, given the hop after it, which may be silent.
func (t Territory) OwnerOf(hop, next route.Addr) owner {
	if as := t.Told(hop); as != 0 || !hop.Answers() {
		return owner{AS: as}
	}
	as, onward := t.Origins.Of(hop), cmp.Or(t.Told(next), t.Origins.Of(next))
	_, facesOurPort := t.Inventory.Exit(route.Silent, hop)
	switch {
	case as == 0: // a private address, or an exchange's
		return owner{onward, true}
	case !t.Ours(as) || t.Ours(onward):
		return owner{AS: as}
	case facesOurPort && onward != 0: // the inventory has one end of its link only, so we have numbered a neighbour's port
		return owner{onward, true}
	}
	return owner{as, true}
}

// Locality places a cause. It returns nil unless the operator has named their own networks.
func (t Territory) Locality(c *api.Cause) *api.Locality {
	if len(t.Networks.Own) == 0 {
		return nil
	}
	near, far := t.sidesOf(c)
	l := &api.Locality{Side: api.Side_SIDE_BEYOND, Sure: c.GetSure() && !near.guess && !far.guess}
	switch {
	case near.AS == 0 || far.AS == 0:
		return &api.Locality{Side: api.Side_SIDE_UNKNOWN}
	case t.Ours(near.AS) && t.Ours(far.AS):
		l.Side = api.Side_SIDE_INSIDE
	case t.Ours(near.AS) || t.Ours(far.AS):
		l.Side = api.Side_SIDE_BORDER
	}
	if t.mayBeOnTheWayBack(c) {
		return &api.Locality{Side: l.Side, DirectionUnknown: new(true)}
	}
	for _, as := range []route.ASN{far.AS, near.AS} {
		if n := t.Networks.named(as); !t.Ours(as) && (l.Side == api.Side_SIDE_BORDER || n.GetRelation() != 0) {
			l.Neighbour = n
		}
	}
	return l
}

// mayBeOnTheWayBack reports whether replies stop between two other networks. The farther one picks its own way back, by any neighbour.
// Its first router may answer from an address of the nearer one's, so the hop after that counts too.
func (t Territory) mayBeOnTheWayBack(c *api.Cause) bool {
	ownerOf := func(address string) route.ASN {
		hop, _ := route.ParseAddr(address) // which is silent if there is none
		return t.OwnerOf(hop, route.Silent).AS
	}
	near := ownerOf(c.GetLastHeard())
	return near != 0 && !t.Ours(near) && slices.ContainsFunc(c.GetUnheard(), func(hop string) bool {
		far := ownerOf(hop)
		return far != near && far != 0 && !t.Ours(far)
	})
}

// sidesOf returns the owners of the two routers between which a cause lies.
func (t Territory) sidesOf(c *api.Cause) (near, far owner) {
	before, _ := route.ParseAddr(c.GetHopBefore()) // which is silent if there is none
	after, _ := route.ParseAddr(c.GetHopAfter())
	ends, ases := c.GetEnds(), c.GetAsns()
	switch kind := c.GetKind(); {
	case kind == api.CauseKind_CAUSE_KIND_ORIGIN && len(ases) > 0:
		return t.sidesOfOrigin(route.ASN(ases[0]), t.OwnerOf(before, after), t.OwnerOf(after, route.Silent))
	case len(ends) == 2 && kind != api.CauseKind_CAUSE_KIND_ROUTER:
		near, far = t.OwnerOf(AddrOf(ends[0]), AddrOf(ends[1])), t.OwnerOf(AddrOf(ends[1]), after)
	case kind == api.CauseKind_CAUSE_KIND_BORDER && len(ases) == 2:
		near, far = owner{AS: route.ASN(ases[0])}, owner{AS: route.ASN(ases[1])}
		if len(ends) == 1 && ends[0].GetRouterOnly() { // the last hop with an address of the near side's, on whichever side it is
			near.guess = t.Ours(near.AS) && !t.Ours(t.Told(AddrOf(ends[0])))
		}
	case len(ends) == 0 && c.GetHidden():
		near, far = t.OwnerOf(before, after), t.OwnerOf(after, route.Silent)
	case len(ends) == 0:
	case kind == api.CauseKind_CAUSE_KIND_LINK && ends[0].GetRouterOnly():
		near, far = t.OwnerOf(AddrOf(ends[0]), after), t.OwnerOf(after, route.Silent)
		far.guess = t.Ours(near.AS) // it may be any of that router's links
	default:
		end := AddrOf(ends[0])
		near, far = t.OwnerOf(before, end), t.OwnerOf(end, after)
		switch port, facesOurs := t.Inventory.Exit(route.Silent, end); {
		case kind == api.CauseKind_CAUSE_KIND_ROUTER && t.Ours(far.AS):
			near = far
		case facesOurs:
			near = owner{AS: t.Told(port)}
		case near.AS == 0:
			near = owner{far.AS, true}
		default:
			near.guess = near.guess || t.Ours(near.AS) != t.Ours(far.AS) // hops may be hidden between the two
		}
	}
	if far.AS == 0 && !t.Ours(near.AS) { // what follows a stranger's router is not ours, or it would be known
		far = near
	}
	return near, far
}

// sidesOfOrigin places a change in the routes to one AS, given the hops between which they changed. If that is in the
// operator's network or on the way out of it, a withdrawal far away looks just like a filter of their own.
func (t Territory) sidesOfOrigin(origin route.ASN, kept, left owner) (near, far owner) {
	switch {
	case !t.Ours(kept.AS):
		return kept, owner{origin, t.Ours(origin)}
	case t.Ours(origin) || left.AS == origin:
		return kept, owner{origin, true}
	}
	return owner{}, owner{}
}

// Sift leaves in a page the events that a request's sides and neighbour ask for.
func (t Territory) Sift(page *api.ListEventsResponse, req *api.ListEventsRequest) {
	asked := func(r *api.Round) bool {
		there := t.FaultIn(alert.Area{ASNs: []uint32{req.GetNeighbourAsn()}}, r.GetCause())
		return (len(req.GetSides()) == 0 || slices.Contains(req.GetSides(), r.GetLocality().GetSide())) &&
			(req.GetNeighbourAsn() == 0 || there) && overlaps(r, wire.Time(req.GetSince()), wire.Time(req.GetUntil()))
	}
	page.Events = slices.DeleteFunc(page.Events, func(e *api.Event) bool { return !slices.ContainsFunc(e.GetRounds(), asked) })
}

// overlaps reports whether a round went on at some moment of a span. Either time may be zero.
func overlaps(r *api.Round, since, until route.Time) bool {
	return (r.GetClosedAt() == nil || wire.Time(r.GetClosedAt()) >= since) && (until == 0 || wire.Time(r.GetBeganAt()) < until)
}

// Owners leaves out the inventory's addresses that are the operator's by their origin, since it is sent to every shard.
func (t Territory) Owners() border.Owners {
	o := border.Owners{Own: t.Networks.Own, Told: maps.Clone(t.Networks.told)}
	for addr := range t.Inventory.Ports {
		if as := t.Told(addr); as != 0 && !t.Ours(t.Origins.Of(addr)) {
			o.Told[addr] = as
		}
	}
	for addr, as := range t.diverted {
		if t.Told(addr) == 0 && o.Told != nil {
			o.Told[addr] = as
		}
	}
	return o
}
