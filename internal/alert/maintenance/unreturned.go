package maintenance

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/server/wire"
)

// ListUnreturned returns a page of the paths that maintenance, or one event, has left on other routes.
func (d *Keeper) ListUnreturned(ctx context.Context, req *api.ListUnreturnedRequest) (*api.ListPathsResponse, error) {
	list := d.unreturnedOfWindow
	switch {
	case req.GetPageSize() > host.MostNamed:
		return nil, host.Refuse(connect.CodeInvalidArgument, "at most %d can be listed at once, not %d", host.MostNamed, req.GetPageSize())
	case req.GetEventId() != 0 && req.GetWindow() != "":
		return nil, host.Refuse(connect.CodeInvalidArgument, "name a window or an event, but not both")
	case req.GetEventId() != 0:
		list = d.unreturnedOfEvent
	case req.GetRound() != 0 || req.GetFilter() != nil || req.GetThrough() != "":
		return nil, host.Refuse(connect.CodeInvalidArgument, "a round, a filter or a hop needs an event")
	}
	page, err := list(ctx, req)
	if err != nil {
		return nil, err
	}
	var unsure []*api.Path
	for _, p := range page.GetPaths() {
		if !req.GetRoutes() {
			p.OldRoute, p.NewRoute = nil, nil
		}
		if !p.GetCurrent() {
			p.Current, unsure = new(false), append(unsure, p)
		}
	}
	return page, d.EachAsItIs(ctx, unsure, func(p, now *api.Path) { p.Staleness = now.GetStaleness() })
}

func (d *Keeper) unreturnedOfWindow(ctx context.Context, req *api.ListUnreturnedRequest) (*api.ListPathsResponse, error) {
	state, now, err := d.ReadAlerts(ctx)
	if err != nil {
		return nil, err
	}
	w, res, from := state.Window(req.GetWindow()), &api.ListPathsResponse{AsOf: wire.Stamp(now)}, host.Place{}
	if w == nil {
		return nil, noWindow(req.GetWindow())
	} else if w.AllBack() { // whatever moves them now is another matter
		return res, nil
	}
	if at, ok := wire.ParsePlace(req.GetPageToken()); ok {
		from = host.Place{VP: string(at.VP), Dest: at.Dest.String()}
	} else if req.GetPageToken() != "" {
		return nil, host.Refuse(connect.CodeInvalidArgument, "the page token did not come from this kind of call")
	}
	done, err := d.survey(ctx, w)
	if err != nil {
		return nil, err
	}
	err = d.eachUnreturned(ctx, done, from, func(p *api.Path) bool {
		if len(res.Paths) == int(cmp.Or(req.GetPageSize(), 1000)) {
			res.NextPageToken = wire.PlaceOf(p).Token()
			return false
		}
		res.Paths = append(res.Paths, p)
		return true
	})
	return res, err
}

// eachUnreturned visits the paths that a window's work moved, or may have, and that are not known to be back, from a place on.
//
// That an event is still open does not settle it. After 30 minutes a detour becomes the normal route, and the way back
// is then an event of its own. So each path's route before its first event is compared with its latest.
func (d *Keeper) eachUnreturned(ctx context.Context, w *work, from host.Place, visit func(*api.Path) bool) error {
	events, err := d.lasting(ctx, w)
	if err != nil {
		return err
	}
	names := slices.Concat(slices.Collect(maps.Keys(events)), slices.Collect(maps.Keys(w.cut)), slices.Collect(maps.Keys(w.strayed)))
	for _, vp := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if vp < from.VP {
			continue
		}
		paths, err := d.moved(ctx, w, vp, events[vp])
		if err != nil {
			return err
		}
		for _, p := range w.cut[vp] {
			paths[p.GetDestination()] = cmp.Or(paths[p.GetDestination()], p)
		}
		for dest, s := range w.strayed[vp] {
			if s.everyday {
				w.presumed++
				w.doubt(everyday)
			} else {
				paths[dest] = cmp.Or(paths[dest], s.path)
			}
		}
		for _, u := range w.unseen[vp] {
			if err := d.addUnseen(ctx, u, w.brief, paths); err != nil {
				return err
			}
		}
		for _, dest := range slices.Sorted(maps.Keys(paths)) {
			if (vp != from.VP || dest >= from.Dest) && !visit(paths[dest]) {
				return nil
			}
		}
	}
	return nil
}

// lasting returns, for each vantage point, the rounds that began in a window and may have left paths there on other routes, oldest first.
func (d *Keeper) lasting(ctx context.Context, w *work) (map[string][]*api.Event, error) {
	events, err := d.AllEvents(ctx, &api.ListEventsRequest{Since: w.GetStart(), Until: w.GetEnd(), MinPaths: 1})
	if err != nil {
		return nil, err
	}
	events = slices.DeleteFunc(events, func(e *api.Event) bool {
		return !w.covers(e.GetId()) && w.ever[e.GetId()] == 0 && e.GetBackground()
	})
	byVP := map[string][]*api.Event{}
	for _, e := range allRounds(events) {
		if wire.Time(e.GetBeganAt()) < wire.Time(w.GetStart()) || w.precedes(e) {
			continue
		}
		names, err := d.vantagePointsOf(ctx, w, e)
		if connect.CodeOf(err) == connect.CodeNotFound && w.pruned {
			w.expire(e.GetId())
		} else if err != nil {
			return nil, err
		}
		for _, vp := range names {
			byVP[vp] = append(byVP[vp], e)
		}
	}
	return byVP, d.addLate(ctx, w, byVP)
}

// vantagePointsOf returns none for a round that was never the window's, and shows no path to have left its place.
func (d *Keeper) vantagePointsOf(ctx context.Context, w *work, e *api.Event) ([]string, error) {
	const drawn = 256
	if w.covers(e.GetId()) || w.ever[e.GetId()] > 0 {
		return d.VantagePointsOf(ctx, e)
	}
	req := &api.ListPathsRequest{EventId: e.GetId(), Round: e.GetRound(), States: host.Reported, Through: w.through}
	all, err := d.Host.CountPaths(ctx, req)
	if all.GetPaths() == 0 {
		return nil, err
	}
	req.Routes, req.OneIn = true, all.GetPaths()/drawn
	sample, err := host.Draw(ctx, d.Host.ListPaths, req, drawn)
	if !slices.ContainsFunc(sample, func(p *api.Path) bool { return w.mayHaveMoved(e, p) }) {
		return nil, err
	}
	return d.VantagePointsOf(ctx, e)
}

// mayHaveMoved is for a path of an event that the window does not cover, which was listed through its hops if it has any to go by.
func (w *work) mayHaveMoved(e *api.Event, p *api.Path) bool {
	return e.GetFromIgp() && (w.through != "" || w.ever[e.GetId()] > 0) || w.left(p.GetVantagePoint(), host.HopsOf(p.GetOldRoute()), host.HopsOf(p.GetNewRoute()))
}

// addLate adds the vantage points that missed a window's end, with the rounds that they found as they caught up.
// Those are dated after the window, and page like any other, but may well be its work.
func (d *Keeper) addLate(ctx context.Context, w *work, byVP map[string][]*api.Event) error {
	for vp, its := range w.unseen {
		// What it has found since counts, whoever vouches.
		if its = slices.DeleteFunc(slices.Clone(its), func(u *unseen) bool { return u.lasting && u.paths == 0 }); len(its) == 0 {
			continue
		}
		u := slices.MaxFunc(its, func(a, b *unseen) int { return cmp.Compare(a.until, b.until) })
		filter := &api.PathFilter{VantagePoint: vp}
		events, err := d.AllEvents(ctx, &api.ListEventsRequest{Since: w.GetEnd(), Until: wire.Stamp(max(u.until, wire.Time(w.GetEnd())+1)), Filter: filter, MinPaths: 1, NoBackground: true})
		if err != nil {
			return err
		}
		late := slices.DeleteFunc(allRounds(events), func(e *api.Event) bool { return !w.precedes(e) || wire.Time(e.GetBeganAt()) >= u.until })
		byVP[vp] = append(byVP[vp], late...)
	}
	return nil
}

func (w *work) precedes(e *api.Event) bool {
	return w.GetEnd() != nil && wire.Time(e.GetBeganAt()) >= wire.Time(w.GetEnd())
}

// allRounds returns those of some events, oldest first.
func allRounds(events []*api.Event) (rounds []*api.Event) {
	for _, e := range events {
		rounds = append(rounds, host.RoundsOf(e)...)
	}
	slices.SortFunc(rounds, func(a, b *api.Event) int { return cmp.Compare(wire.Time(a.GetBeganAt()), wire.Time(b.GetBeganAt())) })
	return rounds
}

// moved returns those of a vantage point's paths that are not known to be back from some rounds, by destination.
// Each has the old route of its first round, and its latest.
func (d *Keeper) moved(ctx context.Context, w *work, vp string, events []*api.Event) (map[string]*api.Path, error) {
	paths, hidden, presumed := map[string]*api.Path{}, map[string]*api.Path{}, map[string]bool{}
	for _, e := range events {
		req := &api.ListPathsRequest{EventId: e.GetId(), Round: e.GetRound(), States: host.Reported, Filter: &api.PathFilter{VantagePoint: vp}, Routes: true}
		// An event that reaches further than the work may still have some of the work's paths.
		wider := !w.precedes(e) && !w.covers(e.GetId())
		if w.precedes(e) {
			req.Through = w.unseen[vp][0].through
		} else if wider && w.ever[e.GetId()] == 0 {
			req.Through = w.through
		}
		var its []*api.Path
		err := d.EachPath(ctx, req, func(p *api.Path) {
			if !wider || w.mayHaveMoved(e, p) {
				its = append(its, p)
				// The event speaks for it, unless it was seen away after that was undone.
				if undone := recovery.UndoneAt(e); undone == 0 || w.strayed[vp][p.GetDestination()].seen <= undone {
					delete(w.strayed[vp], p.GetDestination())
				}
			}
		})
		if err == nil && (recovery.UndoneAt(e) != 0 || e.GetFromIgp()) {
			var found map[*api.Path]recovery.Whereabouts
			found, err = d.afterWork(ctx, e, req, its, w.unseen[vp])
			its = slices.DeleteFunc(its, func(p *api.Path) bool {
				where, compared := found[p]
				if presumed[p.GetDestination()] = where == recovery.Presumed; where == recovery.Unprobed {
					p.Current = new(false)
				}
				return where.IsBack() || !compared
			})
		}
		if err != nil {
			return nil, err
		}
		if e.GetFromIgp() {
			w.doubt(inTunnel)
			for _, p := range its {
				hidden[p.GetDestination()] = p
			}
			continue
		}
		for _, p := range its {
			if first := paths[p.GetDestination()]; first != nil {
				p.OldRoute = first.GetOldRoute()
			}
			paths[p.GetDestination()] = p
		}
	}
	for dest, is := range presumed {
		if is && paths[dest] == nil && hidden[dest] == nil {
			w.presumed++
		}
	}
	_, err := recovery.Locate(ctx, d.Client, slices.Collect(maps.Values(paths)), nil)
	maps.DeleteFunc(paths, func(_ string, p *api.Path) bool { return recovery.SameWay(p.GetOldRoute(), p.GetNewRoute()) })
	maps.Copy(hidden, paths)
	return hidden, err
}

// afterWork finds which of the paths that a request lists are back from an event.
// Those that went unwatched together are judged apart, since traces of the others say nothing of them.
func (d *Keeper) afterWork(ctx context.Context, e *api.Event, req *api.ListPathsRequest, paths []*api.Path, lapses []*unseen) (map[*api.Path]recovery.Whereabouts, error) {
	lapseOf := map[string]int{}
	for i, u := range lapses {
		if u.whole() {
			continue
		}
		theirs := &api.ListPathsRequest{EventId: req.GetEventId(), Round: req.GetRound(), States: req.GetStates(), Filter: req.GetFilter()}
		if err := host.EachListed(ctx, d.among(u.own, nil).ListPaths, theirs, func(p *api.Path) { lapseOf[p.GetDestination()] = 1 + i }); err != nil {
			return nil, err
		}
	}
	groups, found := make([][]*api.Path, 1+len(lapses)), map[*api.Path]recovery.Whereabouts{}
	for _, p := range paths {
		groups[lapseOf[p.GetDestination()]] = append(groups[lapseOf[p.GetDestination()]], p)
	}
	for _, group := range groups {
		theirs, err := recovery.AfterEvent(ctx, d.Client, e, group)
		if err != nil {
			return nil, err
		}
		maps.Copy(found, theirs)
	}
	return found, nil
}

// unreturnedOfEvent sifts an event's paths.
func (d *Keeper) unreturnedOfEvent(ctx context.Context, req *api.ListUnreturnedRequest) (*api.ListPathsResponse, error) {
	_, pin, _ := wire.Unpin(req.GetPageToken()) // ListPaths refuses a bad one
	res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: cmp.Or(pin.Event, req.GetEventId()), Round: cmp.Or(pin.Round, req.GetRound())})
	if err != nil {
		return nil, err
	}
	e := res.GetEvent()
	moved := &api.ListPathsRequest{EventId: e.GetId(), Round: e.GetRound(), States: host.Reported, Filter: req.GetFilter(), Through: req.GetThrough(), Routes: true}
	if err := d.Resolve(ctx, moved); err != nil {
		return nil, err
	}
	return wire.FillPage(min(req.GetPageSize(), host.SampleSize), req.GetPageToken(), func(size uint32, token string) (*api.ListPathsResponse, error) {
		moved.PageSize, moved.PageToken = size, token
		page, err := d.Host.ListPaths(ctx, moved)
		if err != nil {
			return nil, err
		}
		found, err := recovery.Among(ctx, d.Client, e, page.GetPaths())
		page.Paths = slices.DeleteFunc(page.Paths, func(p *api.Path) bool { return found[p].IsBack() })
		for _, p := range page.Paths {
			p.Current = new(found[p] == recovery.Away)
		}
		return page, err
	})
}
