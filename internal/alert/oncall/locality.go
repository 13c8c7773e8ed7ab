package oncall

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
)

// territory is all that is known of whose routers hops are on.
type territory struct {
	inventory inventory
	networks  networks
	origins   *asn.Table
	// successors are read only for degradations.
	successors successors
}

// owner is the AS of a router, or zero.
type owner struct {
	as    route.ASN
	guess bool
}

func (t territory) ours(as route.ASN) bool { return slices.Contains(t.networks.own, as) }

// told returns the AS that the operator has given an address to, or zero. The inventory holds their own routers.
func (t territory) told(hop route.Addr) route.ASN {
	if as := t.networks.told[hop]; as != 0 || !t.inventory.Listed(hop) || len(t.networks.own) == 0 {
		return as
	}
	return t.networks.own[0]
}

// ownerOf names the AS of a hop, given the hop after it, which may be silent.
func (t territory) ownerOf(hop, next route.Addr) owner {
	if as := t.told(hop); as != 0 || !hop.Answers() {
		return owner{as: as}
	}
	as, onward := t.origins.Of(hop), cmp.Or(t.told(next), t.origins.Of(next))
	_, facesOurPort := t.inventory.Exit(route.Silent, hop)
	switch {
	case as == 0: // a private address, or an exchange's
		return owner{onward, true}
	case !t.ours(as) || t.ours(onward):
		return owner{as: as}
	case facesOurPort && onward != 0: // the inventory has one end of its link only, so we have numbered a neighbour's port
		return owner{onward, true}
	}
	return owner{as, true}
}

// locality places a cause. It returns nil unless the operator has named their own networks.
func (t territory) locality(c *api.Cause) *api.Locality {
	if len(t.networks.own) == 0 {
		return nil
	}
	near, far := t.sidesOf(c)
	l := &api.Locality{Side: api.Side_SIDE_BEYOND, Sure: c.GetSure() && !near.guess && !far.guess}
	switch {
	case near.as == 0 || far.as == 0:
		return &api.Locality{Side: api.Side_SIDE_UNKNOWN}
	case t.ours(near.as) && t.ours(far.as):
		l.Side = api.Side_SIDE_INSIDE
	case t.ours(near.as) || t.ours(far.as):
		l.Side = api.Side_SIDE_BORDER
	}
	for _, as := range []route.ASN{far.as, near.as} {
		if n := t.networks.named(as); !t.ours(as) && (l.Side == api.Side_SIDE_BORDER || n.GetRelation() != 0) {
			l.Neighbour = n
		}
	}
	return l
}

// sidesOf returns the owners of the two routers between which a cause lies.
func (t territory) sidesOf(c *api.Cause) (near, far owner) {
	before, _ := route.ParseAddr(c.GetHopBefore()) // which is silent if there is none
	after, _ := route.ParseAddr(c.GetHopAfter())
	ends, ases := c.GetEnds(), c.GetAsns()
	switch kind := c.GetKind(); {
	case kind == api.CauseKind_CAUSE_KIND_ORIGIN && len(ases) > 0:
		return t.sidesOfOrigin(route.ASN(ases[0]), t.ownerOf(before, after), t.ownerOf(after, route.Silent))
	case len(ends) == 2 && kind != api.CauseKind_CAUSE_KIND_ROUTER:
		near, far = t.ownerOf(addrOf(ends[0]), addrOf(ends[1])), t.ownerOf(addrOf(ends[1]), after)
	case kind == api.CauseKind_CAUSE_KIND_BORDER && len(ases) == 2:
		near, far = owner{as: route.ASN(ases[0])}, owner{as: route.ASN(ases[1])}
		if len(ends) == 1 && ends[0].GetRouterOnly() { // the last hop with an address of the near side's, on whichever side it is
			near.guess = t.ours(near.as) && !t.ours(t.told(addrOf(ends[0])))
		}
	case len(ends) == 0:
	case kind == api.CauseKind_CAUSE_KIND_LINK && ends[0].GetRouterOnly():
		near, far = t.ownerOf(addrOf(ends[0]), after), t.ownerOf(after, route.Silent)
		far.guess = t.ours(near.as) // it may be any of that router's links
	default:
		end := addrOf(ends[0])
		near, far = t.ownerOf(before, end), t.ownerOf(end, after)
		switch port, facesOurs := t.inventory.Exit(route.Silent, end); {
		case kind == api.CauseKind_CAUSE_KIND_ROUTER && t.ours(far.as):
			near = far
		case facesOurs:
			near = owner{as: t.told(port)}
		case near.as == 0:
			near = owner{far.as, true}
		default:
			near.guess = near.guess || t.ours(near.as) != t.ours(far.as) // hops may be hidden between the two
		}
	}
	if far.as == 0 && !t.ours(near.as) { // what follows a stranger's router is not ours, or it would be known
		far = near
	}
	return near, far
}

// sidesOfOrigin places a change in the routes to one AS, given the hops between which they changed. If that is in the
// operator's network or on the way out of it, a withdrawal far away looks just like a filter of their own.
func (t territory) sidesOfOrigin(origin route.ASN, kept, left owner) (near, far owner) {
	switch {
	case !t.ours(kept.as):
		return kept, owner{origin, t.ours(origin)}
	case t.ours(origin) || left.as == origin:
		return kept, owner{origin, true}
	}
	return owner{}, owner{}
}

// sift leaves in a page the events that a request's sides and neighbour ask for.
func (t territory) sift(page *api.ListEventsResponse, req *api.ListEventsRequest) {
	asked := func(r *api.Round) bool {
		there := t.faultIn(alert.Area{ASNs: []uint32{req.GetNeighbourAsn()}}, r.GetCause())
		return (len(req.GetSides()) == 0 || slices.Contains(req.GetSides(), r.GetLocality().GetSide())) &&
			(req.GetNeighbourAsn() == 0 || there) && overlaps(r, wire.Time(req.GetSince()), wire.Time(req.GetUntil()))
	}
	page.Events = slices.DeleteFunc(page.Events, func(e *api.Event) bool { return !slices.ContainsFunc(e.GetRounds(), asked) })
}

// overlaps reports whether a round went on at some moment of a span. Either time may be zero.
func overlaps(r *api.Round, since, until route.Time) bool {
	return (r.GetClosedAt() == nil || wire.Time(r.GetClosedAt()) >= since) && (until == 0 || wire.Time(r.GetBeganAt()) < until)
}
