package maintenance

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Work may leave paths on a detour that are too few for an event. journal/bugs/few-detours-called-back.md has the reasons.

const (
	// mostCompared bounds the paths whose past is read. A larger cluster gives a sample.
	mostCompared = 100_000
	// A way round the work replaces at most nearHops. Everyday changes take some paths off a busy place by wholly other routes,
	// so those count only if at most quietPaths crossed it, or if one in everydayShare has gone.
	nearHops, quietPaths, everydayShare = 4, 500, 20
)

// stray is such a path. An everyday one is not held against the work, but the window cannot say that every path is back.
type stray struct {
	path     *api.Path
	everyday bool
	// seen is when it was traced on its detour, if it was there as the window ended.
	seen route.Time
}

// addStrayed adds the paths that crossed the work as it began, and have got through by another way since it ended.
func (d *Keeper) addStrayed(ctx context.Context, w *work, now route.Time) error {
	tracked, err := count(ctx, d.Host, &api.ListPathsRequest{})
	if err != nil {
		return err
	}
	oneIn, gone := 1+tracked/mostCompared, map[host.Place]*api.Path{}
	busy, sites := map[*api.Path]bool{}, worksites(w.whose.Inventory, w.Window, "")
	for _, vp := range w.GetVantagePoints() {
		sites = append(sites, worksites(w.whose.Inventory, w.Window, vp)...)
	}
	for _, site := range sites {
		if site.through == "" && d.regionOf(site) == nil {
			continue // no route can go round a vantage point
		}
		left, crossed, err := d.goneFrom(ctx, site, w.GetStart(), oneIn)
		if err != nil {
			return err
		}
		for place, p := range left {
			if gone[place] == nil || busy[gone[place]] {
				gone[place], busy[p] = p, crossed*oneIn > quietPaths && everydayShare*uint32(len(left)) < crossed
			}
		}
		w.presumed = max(w.presumed, oneIn-1) // so many may have been passed over
	}
	paths, end := slices.Collect(maps.Values(gone)), wire.Time(w.GetEnd())
	if err := d.EachAsItWas(ctx, paths, wire.Time(w.GetStart()), func(p, then *api.Path) { p.OldRoute = then.GetRoute() }); err != nil {
		return err
	}
	detoured := func(p, then *api.Path) bool {
		old, way := host.HopsOf(p.GetOldRoute()), host.HopsOf(then.GetRoute())
		return route.ReachOf(old, way) != route.Short && !recovery.SameWay(p.GetOldRoute(), then.GetRoute()) && w.left(p.GetVantagePoint(), old, way)
	}
	awayAtEnd := map[*api.Path]route.Time{}
	if err := d.EachAsItWas(ctx, paths, min(end, now), func(p, was *api.Path) {
		if detoured(p, was) {
			awayAtEnd[p] = wire.TracedAt(was.GetRoute())
		}
	}); err != nil {
		return err
	}
	seenAway := map[*api.Path]bool{}
	away := func(p, then *api.Path) bool { // that its detour breaks does not bring it back
		seenAway[p] = detoured(p, then) || (seenAway[p] || awayAtEnd[p] != 0) && wire.Broken(then.GetRoute())
		return seenAway[p]
	}
	if counted := end.Add(alert.CountWithin); counted < now { // whatever has moved them since is another matter
		var then []*api.Path
		if err := d.EachAsItWas(ctx, paths, counted, func(p, was *api.Path) {
			if away(p, was) {
				then = append(then, p)
			}
		}); err != nil {
			return err
		}
		paths = then
	}
	w.strayed = map[string]map[string]stray{}
	theirs, err := d.routesInEarlierRounds(ctx, w, paths)
	if err != nil {
		return err
	}
	return d.EachAsItIs(ctx, paths, func(p, is *api.Path) {
		vp, traced := p.GetVantagePoint(), wire.TracedAt(is.GetRoute())
		if !away(p, is) || slices.ContainsFunc(theirs[host.PlaceOf(p)], func(r *api.Route) bool { return recovery.SameWay(r, is.GetRoute()) }) {
			return
		}
		p.NewRoute, p.Current = is.GetRoute(), new(!is.GetImported() && traced > min(end, now) && now.Sub(traced) < alert.CountWithin)
		if w.strayed[vp] == nil {
			w.strayed[vp] = map[string]stray{}
		}
		w.strayed[vp][p.GetDestination()] = stray{p, busy[p] && !w.goesRound(p), awayAtEnd[p]}
	})
}

// routesInEarlierRounds returns some paths' old and new routes in the rounds that went on as a window began.
// A path that crossed the work only on such a detour, or that had yet to be traced on one, has not been moved by it.
func (d *Keeper) routesInEarlierRounds(ctx context.Context, w *work, paths []*api.Path) (map[host.Place][]*api.Route, error) {
	routes, start := map[host.Place][]*api.Route{}, wire.Time(w.GetStart())
	if len(paths) == 0 {
		return routes, nil
	}
	events, err := d.AllEvents(ctx, &api.ListEventsRequest{Since: w.GetStart(), Until: wire.Stamp(start + 1), MinPaths: 1, NoBackground: true})
	for _, e := range allRounds(events) {
		if closed := wire.Time(e.GetClosedAt()); err == nil && wire.Time(e.GetBeganAt()) < start && (closed == 0 || closed >= start) {
			err = d.EachAlsoIn(ctx, &api.ListPathsRequest{EventId: e.GetId(), Round: e.GetRound(), Routes: true}, paths, func(p *api.Path) {
				routes[host.PlaceOf(p)] = append(routes[host.PlaceOf(p)], p.GetOldRoute(), p.GetNewRoute())
			})
		}
	}
	return routes, err
}

// goneFrom returns those of a sample of paths that crossed a place at some time and no longer do, and how many did.
func (d *Keeper) goneFrom(ctx context.Context, site worksite, at *timestamppb.Timestamp, oneIn uint32) (gone map[host.Place]*api.Path, crossed uint32, err error) {
	list, gone := d.among(nil, d.regionOf(site)).ListPaths, map[host.Place]*api.Path{}
	request := func(at *timestamppb.Timestamp) *api.ListPathsRequest {
		return &api.ListPathsRequest{Through: site.through, Filter: &api.PathFilter{VantagePoint: site.vp}, At: at, OneIn: oneIn}
	}
	err = host.EachListed(ctx, list, request(at), func(p *api.Path) {
		gone[host.PlaceOf(p)] = &api.Path{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()}
	})
	if crossed = uint32(len(gone)); err == nil && crossed > 0 {
		err = host.EachListed(ctx, list, request(nil), func(p *api.Path) { delete(gone, host.PlaceOf(p)) })
	}
	if connect.CodeOf(err) == connect.CodeNotFound { // a window may name a vantage point that has gone
		return nil, 0, nil
	}
	return gone, crossed, err
}

// goesRound reports whether a path's new route comes back to its old one just past the work.
func (w *work) goesRound(p *api.Path) bool {
	old, now := host.HopsOf(p.GetOldRoute()), host.HopsOf(p.GetNewRoute())
	return slices.ContainsFunc(route.Diff(old, now), func(z route.Zone) bool {
		without := route.Route{Hops: slices.DeleteFunc(slices.Clone(old.Hops), func(hop route.Addr) bool { return slices.Contains(z.Old, hop) })}
		return z.Join.Answers() && len(z.Old) <= nearHops && w.left(p.GetVantagePoint(), old, without)
	})
}
