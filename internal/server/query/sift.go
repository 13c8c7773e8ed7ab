package query

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// No index says which of an event's paths are unreachable, or cross a hop, since most new routes are predicted
// only when asked for. So a page is made with its routes, and then sifted.

func needsSifting(req *api.ListPathsRequest) bool {
	return req.GetEventId() != 0 && (req.GetUnreachable() || req.GetThrough() != "")
}

// sift leaves in a compact page only the paths that q asks for.
func (q *pathsQuestion) sift(page *api.ListPathsResponse) *api.ListPathsResponse {
	byHop := q.Choice.Event != nil && len(q.Choice.Through) > 0
	if !q.Unreachable && !byHop {
		return page
	}
	hops := wire.Addrs(q.Choice.Through)
	crosses := func(r *api.Route) bool {
		return slices.ContainsFunc(r.GetHopRefs(), func(ref uint32) bool { return slices.Contains(hops, page.HopTable[ref]) })
	}
	table, _ := wire.ParseAddrs(page.HopTable) // they were spelt a moment ago
	whole := func(r *api.Route) route.Route {
		t, _ := wire.ParseTrace(&api.Route{Stop: r.GetStop(), IcmpCode: r.GetIcmpCode()})
		for _, ref := range r.GetHopRefs() {
			t.Route.Hops = append(t.Route.Hops, table[ref])
		}
		return t.Route
	}
	page.Paths = slices.DeleteFunc(page.Paths, func(p *api.Path) bool {
		broken := wire.Broken(p.GetNewRoute()) && route.ReachOf(whole(p.GetOldRoute()), whole(p.GetNewRoute())) == route.Short
		return q.Unreachable && !broken || byHop && !crosses(p.GetOldRoute()) && !crosses(p.GetNewRoute())
	})
	if q.Bare {
		for _, p := range page.Paths {
			p.Route, p.OldRoute, p.NewRoute = nil, nil, nil
		}
	}
	wire.TrimHopTable(page)
	return page
}

func (s *Service) listSifted(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	sieve, err := s.sieveFor(ctx, req)
	if err != nil {
		return nil, err
	}
	part := proto.CloneOf(req)
	return wire.FillPage(req.GetPageSize(), req.GetPageToken(), func(size uint32, token string) (*api.ListPathsResponse, error) {
		if part.PageSize, part.PageToken = size, token; sieve != nil {
			return s.readSieved(ctx, part, sieve)
		}
		return s.readPaths(ctx, part)
	})
}

func (s *Service) sieveFor(ctx context.Context, req *api.ListPathsRequest) (func([]*api.Path) ([]bool, error), error) {
	if s.Sieve == nil || !req.GetUnreachable() || req.GetEventId() == 0 {
		return nil, nil
	}
	e, err := s.begin(ctx).listedEvent(req)
	if err != nil {
		return nil, err
	}
	return s.Sieve(ctx, &api.GetEventRequest{Id: uint64(e.ID), Round: uint32(e.Round), Filter: req.GetFilter()})
}

func (s *Service) readSieved(ctx context.Context, req *api.ListPathsRequest, sieve func([]*api.Path) ([]bool, error)) (*api.ListPathsResponse, error) {
	all := proto.CloneOf(req)
	all.Unreachable, all.Routes, all.PageSize = false, true, min(req.GetPageSize(), streamPage)
	page, err := s.readPaths(ctx, all)
	if err != nil {
		return nil, err
	}
	spelt := proto.CloneOf(page)
	spelt.Expand()
	keep, err := sieve(spelt.GetPaths())
	if err != nil {
		return nil, err
	}
	var kept []*api.Path
	for i, p := range page.GetPaths() {
		if !req.GetRoutes() && !req.GetDetails() {
			p.OldRoute, p.NewRoute = nil, nil
		}
		if keep[i] {
			kept = append(kept, p)
		}
	}
	if page.Paths = kept; req.GetCompact() {
		wire.TrimHopTable(page)
	}
	return page, nil
}

func (s *Service) countSifted(ctx context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	if req.GetSets() {
		return nil, invalid("those paths are not kept as sets: list them")
	}
	req, res := proto.CloneOf(req), &api.CountPathsResponse{}
	req.Routes, req.Details, req.PageSize, req.PageToken = false, false, largestPage, ""
	for {
		page, err := s.ListPaths(ctx, req)
		if err != nil {
			return nil, err
		}
		res.Add(page)
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return res, nil
		}
	}
}
