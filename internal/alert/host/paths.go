package host

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// SampleSize puts a share within about two points of the truth, 19 times in 20.
const SampleSize = 2000

// HopsOf returns a route that the server wrote, or the empty one for none.
func HopsOf(r *api.Route) route.Route {
	t, _ := wire.ParseTrace(r)
	return t.Route
}

// Place is a path in the order of a listing. The zero place comes before all.
type Place struct{ VP, Dest string }

func PlaceOf(p *api.Path) Place { return Place{p.GetVantagePoint(), p.GetDestination()} }

// MostNamed is how many paths one call may name or list.
const MostNamed = 10_000

// EachAsItIs visits those of some paths that are still tracked, each with what is stored of it now.
func (d *Client) EachAsItIs(ctx context.Context, paths []*api.Path, visit func(p, now *api.Path)) error {
	return d.EachAsItWas(ctx, paths, 0, visit)
}

// EachAsItWas is EachAsItIs for a time, unless that is zero.
func (d *Client) EachAsItWas(ctx context.Context, paths []*api.Path, at route.Time, visit func(p, then *api.Path)) error {
	for some := range slices.Chunk(paths, MostNamed) {
		req, byName := &api.ListPathsRequest{Routes: true, At: wire.Stamp(at)}, map[Place]*api.Path{}
		for _, p := range some {
			req.Only = append(req.Only, &api.PathKey{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
			byName[PlaceOf(p)] = p
		}
		if vp := some[0].GetVantagePoint(); !slices.ContainsFunc(some, func(p *api.Path) bool { return p.GetVantagePoint() != vp }) {
			req.Filter = &api.PathFilter{VantagePoint: vp} // which spares the other shards
		}
		err := d.EachPath(ctx, req, func(now *api.Path) {
			if p := byName[PlaceOf(now)]; p != nil {
				visit(p, now)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// EachAlsoIn visits those of some paths that another round reports.
func (d *Client) EachAlsoIn(ctx context.Context, req *api.ListPathsRequest, paths []*api.Path, visit func(*api.Path)) error {
	for some := range slices.Chunk(paths, MostNamed) {
		req.States, req.Only = Reported, nil
		for _, p := range some {
			req.Only = append(req.Only, &api.PathKey{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
		}
		if err := d.EachPath(ctx, req, visit); err != nil && connect.CodeOf(err) != connect.CodeNotFound { // it may just have been merged
			return err
		}
	}
	return nil
}
