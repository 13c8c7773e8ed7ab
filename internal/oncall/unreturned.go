package oncall

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/wire"
)

// place is a path in the order of a listing. The zero place comes before all.
type place struct{ vp, dest string }

// ListUnreturned returns a page of the paths that maintenance has left on other routes.
func (d *Desk) ListUnreturned(ctx context.Context, req *api.ListUnreturnedRequest) (*api.ListPathsResponse, error) {
	state, now, err := d.readAlerts(ctx)
	if err != nil {
		return nil, err
	}
	w, size := state.Window(req.GetWindow()), cmp.Or(req.GetPageSize(), 1000)
	if w == nil {
		return nil, noWindow(req.GetWindow())
	} else if size > mostNamed {
		return nil, refuse(connect.CodeInvalidArgument, "at most %d can be listed at once, not %d", mostNamed, size)
	}
	res, from := &api.ListPathsResponse{AsOf: wire.Stamp(now)}, place{}
	from.dest, from.vp, _ = strings.Cut(req.GetPageToken(), " ")
	err = d.eachUnreturned(ctx, w.Plan.Is, from, func(p *api.Path) bool {
		if len(res.Paths) == int(size) {
			res.NextPageToken = p.GetDestination() + " " + p.GetVantagePoint()
			return false
		}
		if res.Paths = append(res.Paths, p); !req.GetRoutes() {
			p.OldRoute, p.NewRoute = nil, nil
		}
		return true
	})
	return res, err
}

// mostNamed is how many paths one call may name or list.
const mostNamed = 10_000

// eachUnreturned visits the paths that a window's events moved and that are not known to be back, from a place on.
//
// That an event is still open does not settle it. After 30 minutes a detour becomes the normal route, and the way back
// is then an event of its own. So each path's route before its first event is compared with its latest.
func (d *Desk) eachUnreturned(ctx context.Context, w *api.Window, from place, visit func(*api.Path) bool) error {
	events, err := d.lasting(ctx, w)
	if err != nil {
		return err
	}
	for _, vp := range slices.Sorted(maps.Keys(events)) {
		if vp < from.vp {
			continue
		}
		moved, err := d.moved(ctx, vp, events[vp])
		if err != nil {
			return err
		}
		paths := slices.SortedFunc(maps.Values(moved), func(a, b *api.Path) int { return cmp.Compare(a.GetDestination(), b.GetDestination()) })
		paths = slices.DeleteFunc(paths, func(p *api.Path) bool { return vp == from.vp && p.GetDestination() < from.dest })
		for some := range slices.Chunk(paths, 1000) {
			if err := d.bringUpToDate(ctx, vp, some, moved); err != nil {
				return err
			}
			for _, p := range some {
				if !sameWay(p.GetOldRoute(), p.GetNewRoute()) && !visit(p) {
					return nil
				}
			}
		}
	}
	return nil
}

// lasting returns, for each vantage point, the window's events that moved paths there and were not undone, oldest first.
func (d *Desk) lasting(ctx context.Context, w *api.Window) (map[string][]*api.Event, error) {
	events, err := d.allEvents(ctx, &api.ListEventsRequest{
		Since: w.GetStart(), Until: w.GetEnd(), MinPaths: 1,
		Statuses: []api.EventStatus{api.EventStatus_EVENT_STATUS_OPEN, api.EventStatus_EVENT_STATUS_SETTLED},
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(events, func(a, b *api.Event) int { return cmp.Compare(wire.Time(a.GetBeganAt()), wire.Time(b.GetBeganAt())) })
	byVP := map[string][]*api.Event{}
	for _, e := range events {
		if _, covered := slices.BinarySearch(w.GetEventIds(), e.GetId()); !covered {
			continue
		}
		names, err := d.vantagePointsOf(ctx, e)
		if err != nil {
			return nil, err
		}
		for _, vp := range names {
			byVP[vp] = append(byVP[vp], e)
		}
	}
	return byVP, nil
}

// moved returns a vantage point's paths by destination, each with the old route of its first event and the new of its last.
func (d *Desk) moved(ctx context.Context, vp string, events []*api.Event) (map[string]*api.Path, error) {
	paths := map[string]*api.Path{}
	for _, e := range events {
		req := &api.ListPathsRequest{EventId: e.GetId(), States: reported, Filter: &api.PathFilter{VantagePoint: vp}, Routes: true}
		err := d.eachPath(ctx, req, func(p *api.Path) {
			if first := paths[p.GetDestination()]; first != nil {
				p.OldRoute = first.GetOldRoute()
			}
			paths[p.GetDestination()] = p
		})
		if err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// bringUpToDate replaces the new routes of some paths with their present ones, where those are known.
func (d *Desk) bringUpToDate(ctx context.Context, vp string, some []*api.Path, all map[string]*api.Path) error {
	req := &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: vp}, Routes: true}
	for _, p := range some {
		req.Only = append(req.Only, &api.PathKey{VantagePoint: vp, Destination: p.GetDestination()})
	}
	return d.eachPath(ctx, req, func(now *api.Path) {
		p := all[now.GetDestination()]
		// An inferred path's stored route is still the old one, and says nothing of a return.
		if now.GetCurrent() && wire.Time(now.GetRoute().GetMeasuredAt()) > wire.Time(p.GetOldRoute().GetMeasuredAt()) {
			p.NewRoute = now.GetRoute()
		}
	})
}

func sameWay(a, b *api.Route) bool {
	before, errBefore := wire.ParseTrace(a)
	after, errAfter := wire.ParseTrace(b)
	return a != nil && b != nil && errBefore == nil && errAfter == nil &&
		before.Route.Stop.Broken() == after.Route.Stop.Broken() && len(route.Diff(before.Route, after.Route)) == 0
}
