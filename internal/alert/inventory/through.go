package inventory

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/wire"
)

// witnesses is how many routes are read to test a guess at the far end of a link.
const witnesses = 20

// through puts in place of a name the hops that paths show when they cross that router, or that port's link either way.
func (r *resolver) through(req *api.ListPathsRequest) {
	name := req.GetThrough()
	hops := r.named(name)
	var byIGP []route.Addr
	if _, err := wire.ParseAddr(name); err != nil && name != "" && r.err == nil {
		var g IGP
		if g, r.err = r.desk.ReadIGP(r.ctx); g.Map != nil {
			_, byIGP = g.Map.Named(name)
		}
	}
	if hops == nil && byIGP == nil {
		return
	}
	if byIGP != nil {
		hops = slices.Compact(slices.SortedFunc(slices.Values(append(hops, byIGP...)), route.Addr.Compare))
	} else if !r.inventory.Ports[hops[0]].RouterOnly().Called(name) {
		far, known := r.farEnds(req, hops)
		if !known && r.err == nil {
			r.err = host.Refuse(connect.CodeInvalidArgument, "paths that leave by %q show the address at the other end of its link, and that is not known: "+
				"name that address or, if the link is point-to-point, give the port's prefix length in the inventory. For paths that come in, name %s", name, hops[0])
		}
		hops = append(hops, far...)
	}
	if req.GetFilter().GetVantagePoint() == "" && req.GetEventId() == 0 && req.GetAt() == nil {
		hops = r.withoutIdleLoopbacks(hops)
	}
	req.Through = strings.Join(wire.Addrs(hops), ",")
}

// withoutIdleLoopbacks leaves out a router's private addresses, for which a vantage point would have to be named, if they are on no link and no route.
func (r *resolver) withoutIdleLoopbacks(hops []route.Addr) []route.Addr {
	var public, private []route.Addr
	for _, hop := range hops {
		switch name := strings.ToLower(r.inventory.Ports[hop].Name); {
		case !hop.Local():
			public = append(public, hop)
		case name == "" || strings.HasPrefix(name, "lo") || r.inventory.Bits[hop] == hop.IP().BitLen():
			private = append(private, hop)
		default:
			return hops
		}
	}
	if len(public) == 0 || len(private) == 0 || r.err != nil {
		return hops
	}
	var res *api.GetImpactResponse
	if res, r.err = r.desk.Host.Crossing(r.ctx, border.Place{Hops: private}, func(*api.Cause) bool { return false }, nil); res.GetPaths() > 0 {
		return hops
	}
	return public
}

// farEnds returns those of a port's addresses. A guess counts if the inventory or the networks have it too, or routes reach it from the port's router.
func (r *resolver) farEnds(req *api.ListPathsRequest, own []route.Addr) (ends []route.Addr, known bool) {
	inv, neighbours := r.inventory, r.desk.Annotator().Networks.told
	if slices.ContainsFunc(own, inv.Shared) {
		return nil, false
	}
	for _, addr := range own {
		far, settled := inv.Across(addr)
		far = slices.DeleteFunc(far, func(end route.Addr) bool {
			if settled || neighbours[end] != 0 {
				return false
			}
			before := r.before(req, end)
			fromHere := slices.ContainsFunc(before, func(hop route.Addr) bool { return inv.OneRouter(addr, hop) })
			unseen := len(before) > 0 && !slices.ContainsFunc(before, route.Addr.Answers)
			return !fromHere && !unseen && (!inv.Listed(end) || slices.ContainsFunc(before, inv.Listed))
		})
		ends, known = append(ends, far...), known || settled || len(far) > 0 || len(r.before(req, addr)) > 0
	}
	return ends, known
}

// before returns what comes just before a hop on a few routes, of the time or the event that a request is about.
func (r *resolver) before(req *api.ListPathsRequest, hop route.Addr) (hops []route.Addr) {
	if r.err != nil {
		return nil
	}
	ask := &api.ListPathsRequest{EventId: req.GetEventId(), Round: req.GetRound(), At: req.GetAt(), Through: hop.String(), Routes: true, PageSize: witnesses}
	if hop.Local() {
		ask.Filter = &api.PathFilter{VantagePoint: req.GetFilter().GetVantagePoint()}
	}
	var res *api.ListPathsResponse
	// A page may be empty without being the last.
	for more := true; more; more = r.err == nil && len(res.GetPaths()) == 0 && ask.GetPageToken() != "" {
		res, r.err = r.desk.Host.ListPaths(r.ctx, ask)
		ask.PageToken = res.GetNextPageToken()
	}
	for _, p := range res.GetPaths() {
		for _, way := range []*api.Route{p.GetRoute(), p.GetOldRoute(), p.GetNewRoute()} {
			if i := slices.Index(way.GetHops(), ask.GetThrough()); i > 0 {
				addr, _ := route.ParseAddr(way.GetHops()[i-1]) // a star is Silent
				hops = append(hops, addr)
			} else if i == 0 {
				hops = append(hops, route.Silent)
			}
		}
	}
	if len(hops) == 0 && req.GetEventId() != 0 { // the link may have nothing to do with the event
		return r.before(&api.ListPathsRequest{Filter: req.GetFilter()}, hop)
	}
	return hops
}
