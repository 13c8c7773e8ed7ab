package impact

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/wire"
)

const usualDetours = 10

// GetImpact says what work on a link, port, router or neighbour would move.
func (d *Assessor) GetImpact(ctx context.Context, req *api.GetImpactRequest) (*api.GetImpactResponse, error) {
	if min(len(req.GetHop()), 1)+min(len(req.GetLink()), 1)+min(int(req.GetNeighbourAsn()), 1) != 1 || len(req.GetLink())&^2 != 0 {
		return nil, host.Refuse(connect.CodeInvalidArgument, "name one router or port, the two ends of a link, or a neighbour")
	}
	if _, _, err := d.ReadInventory(ctx); err != nil {
		return nil, err
	}
	notes := d.Annotator()
	place, err := d.placeOfWork(ctx, notes.Territory, req)
	core, err := d.lookInside(ctx, notes.Inventory, req, &place, err)
	if err != nil {
		return nil, err
	}
	private := slices.IndexFunc(place.Hops, route.Addr.Local)
	if private >= 0 && req.GetFilter().GetVantagePoint() == "" && !core.mapped && !slices.ContainsFunc(place.Hops, notes.Inventory.Listed) {
		return nil, host.Refuse(connect.CodeInvalidArgument, "%s is a private address, and may be another router at each vantage point: name one", place.Hops[private])
	}
	res, err := d.Host.Crossing(ctx, place, atWork(notes.Territory, place, req), req)
	if err != nil {
		return nil, err
	}
	for _, detour := range res.GetDetours() {
		for _, hop := range detour.GetVia() {
			hop.Name = notes.Name(hop.GetAddress())
		}
		if from := detour.GetFrom(); from != nil {
			from.Name = notes.Inventory.Ports[inventory.AddrOf(from)].RouterOnly().String()
		}
	}
	res.Detours = byRouter(res.GetDetours())
	if top := int(cmp.Or(req.GetTop(), usualDetours)); len(res.Detours) > top {
		res.Detours, res.MoreDetours = res.Detours[:top], uint32(len(res.Detours)-top)
	}
	if private >= 0 && req.GetFilter().GetVantagePoint() == "" {
		res.Warnings = append(res.Warnings, fmt.Sprintf("Its private addresses, such as %s, are taken to be its own at every vantage point.", place.Hops[private]))
	}
	core.allowFor(res)
	return res, nil
}

// atWork returns a test of whether a cause is at the place of some work.
func atWork(t inventory.Territory, place border.Place, req *api.GetImpactRequest) func(*api.Cause) bool {
	if as := req.GetNeighbourAsn(); as != 0 {
		return func(c *api.Cause) bool {
			return t.FaultIn(alert.Area{ASNs: []uint32{as}}, c) && t.Locality(c).GetSide() == api.Side_SIDE_BORDER
		}
	}
	hops := wire.Addrs(place.Hops)
	if t.Inventory.Own(req.GetHop()) != nil { // a router is more than its ports
		hops = []string{req.GetHop()}
	}
	area := t.Inventory.Area(hops...)
	return func(c *api.Cause) bool { return t.FaultIn(area, c) }
}

// byRouter joins the detours that differ only in the port by which their paths came to the last router that they kept.
func byRouter(detours []*api.Detour) (joined []*api.Detour) {
	for _, d := range detours {
		i := slices.IndexFunc(joined, func(o *api.Detour) bool {
			return d.GetFrom().GetName() != "" && d.GetFrom().GetName() == o.GetFrom().GetName() && d.GetCutOff() == o.GetCutOff() &&
				slices.EqualFunc(d.GetVia(), o.GetVia(), func(a, b *api.Suspect) bool { return a.GetAddress() == b.GetAddress() })
		})
		if i < 0 {
			joined = append(joined, d)
			continue
		}
		o := joined[i]
		if o.Paths, o.Measured = o.Paths+d.Paths, o.Measured+d.Measured; wire.Time(d.SeenAt) > wire.Time(o.SeenAt) {
			o.SeenAt, o.EventId = d.SeenAt, d.EventId
		}
	}
	slices.SortStableFunc(joined, func(a, b *api.Detour) int { return cmp.Compare(b.Paths, a.Paths) })
	return joined
}

func (d *Assessor) placeOfWork(ctx context.Context, t inventory.Territory, req *api.GetImpactRequest) (p border.Place, err error) {
	switch p.Neighbour = route.ASN(req.GetNeighbourAsn()); {
	case p.Neighbour != 0 && len(t.Networks.Own) == 0:
		return p, inventory.ErrNoNetworks
	case t.Ours(p.Neighbour):
		return p, host.Refuse(connect.CodeInvalidArgument, "AS%d is your own", p.Neighbour)
	case req.GetHop() != "":
		p.Hops, err = d.HopsOfWork(ctx, t.Inventory, req)
	case p.Neighbour == 0:
		p.Hops, err = d.endsOfLink(ctx, t.Inventory, req.GetLink())
	}
	for _, hop := range p.Hops {
		as := cmp.Or(t.Told(hop), t.Origins.Of(hop))
		if port, found := t.Inventory.Exit(route.Silent, hop); found && as != 0 && len(t.Networks.Own) > 0 && !t.Ours(as) {
			p.Neighbour, p.Router = as, t.Inventory.Own(t.Inventory.Ports[port].Router)
		}
	}
	if p.Neighbour != 0 {
		p.Owners = t.Owners()
	}
	return p, err
}

// HopsOfWork returns the addresses of a router, or both ends of a port's link.
func (d *Assessor) HopsOfWork(ctx context.Context, inv inventory.Table, req *api.GetImpactRequest) (hops []route.Addr, err error) {
	if addr, err := wire.ParseAddr(req.GetHop()); err == nil {
		if inv.Shared(addr) {
			return nil, host.Refuse(connect.CodeInvalidArgument, "%s is on a shared subnet, and paths that leave by it show a neighbour's address: name that, or the neighbour", addr)
		}
		return inv.WholeLink(addr), nil
	}
	through := &api.ListPathsRequest{Through: req.GetHop(), Filter: req.GetFilter()}
	if err := d.Resolve(ctx, through); err != nil {
		return nil, err
	}
	for text := range strings.SplitSeq(through.GetThrough(), ",") {
		hop, err := wire.ParseAddr(text)
		if err != nil {
			return nil, host.Refuse(connect.CodeInvalidArgument, "%q is neither an address nor a name in the inventory", req.GetHop())
		}
		hops = append(hops, hop)
	}
	return hops, nil
}

func (d *Assessor) endsOfLink(ctx context.Context, inv inventory.Table, names []string) ([]route.Addr, error) {
	ends, err := d.HintedHops(ctx, names)
	if len(ends) == 1 && !inv.Facing(ends[0][0], ends[0][1]) {
		return nil, host.Refuse(connect.CodeInvalidArgument, "%q and %q share no subnet. Of two hops in a row on a route, name just the second: it stands for the link into it", names[0], names[1])
	}
	return slices.Concat(ends...), err
}
