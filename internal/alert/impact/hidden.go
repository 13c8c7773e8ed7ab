package impact

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
)

// inside is what is known of the paths that may cross a place unseen.
type inside struct {
	// mapped says that the topology has the place, and accounts for some paths' ways.
	mapped bool
	// unseen is how many paths cross hidden routers by ways that are not known.
	unseen   int
	setAside string
}

// lookInside adds to a place the steps that cross it unseen. The topology may know one that the inventory has refused.
func (d *Assessor) lookInside(ctx context.Context, inv inventory.Table, req *api.GetImpactRequest, place *border.Place, refusal error) (in inside, err error) {
	if place.Neighbour != 0 || req.GetNeighbourAsn() != 0 || refusal != nil && connect.CodeOf(refusal) != connect.CodeInvalidArgument {
		return in, refusal
	}
	g, err := d.ReadIGP(ctx)
	if err != nil {
		return in, err
	}
	var spot igp.Spot
	if g.Map != nil {
		var hops []route.Addr
		names := req.GetLink()
		if req.GetHop() != "" {
			names = []string{req.GetHop()}
		}
		if spot, hops = g.Map.Named(names...); len(spot) > 0 {
			place.Hops, refusal = slices.Compact(slices.SortedFunc(slices.Values(append(hops, place.Hops...)), route.Addr.Compare)), nil
		} else {
			spot = g.Map.At(place.Hops)
		}
	}
	switch {
	case refusal != nil:
		return in, refusal
	case len(spot) > 0 && g.SetAside() == "":
		steps, err := d.Steps(ctx, g.Map)
		paths, _ := g.Map.Survey(steps)
		place.Hidden = g.Map.Crossings(steps, spot)
		return inside{mapped: paths[igp.Direct]+paths[igp.Hidden] > 0, unseen: paths[igp.Contradicted] + paths[igp.Unplaced]}, err
	case len(spot) > 0:
		in.setAside = g.SetAside()
	case slices.ContainsFunc(place.Hops, func(hop route.Addr) bool { return !inv.Listed(hop) }):
		return in, nil
	}
	in.unseen, err = d.Unseen(ctx, inv)
	return in, err
}

// allowFor says what a count is worth.
func (in inside) allowFor(res *api.GetImpactResponse) {
	warn := func(format string, args ...any) { res.Warnings = append(res.Warnings, fmt.Sprintf(format, args...)) }
	if in.mapped {
		res.CannotTell = nil
	}
	if n := res.GetHidden(); n > 0 {
		warn("Paths that do not show it, and are inferred from the IGP's topology to cross it: %s.", show.Number(n))
	}
	if n := res.GetHiddenPerhaps(); n > 0 {
		warn("Paths that do not show it, and may cross it, as one of their equal-cost ways in the IGP's topology: %s. They are included.", show.Number(n))
	}
	if in.setAside != "" {
		warn("The IGP's topology is set aside: %s.", in.setAside)
	}
	switch {
	case res.GetCannotTell():
		warn("No route has ever shown it. It may be idle, or be hidden in a tunnel and carry any number of paths.")
	case in.unseen > 0:
		if warn("Paths that cross routers of yours which traces do not show, and so may cross it unseen: %s.", show.Number(in.unseen)); res.GetPaths() == 0 {
			res.CannotTell = new(true)
		}
	case res.GetPaths() == 0 && in.setAside != "":
		res.CannotTell = new(true)
	case res.GetPaths() == 0 && in.mapped:
		warn("No route shows it now, and no shortest way in the IGP's topology crosses it. It may still carry other traffic, or tunnels with ways of their own.")
	case res.GetPaths() == 0:
		warn("No route shows it now. It may still carry traffic that no tracked path takes, or be hidden in a tunnel.")
	}
}
