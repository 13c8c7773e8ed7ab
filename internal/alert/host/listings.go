package host

import (
	"context"
	"math"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

// A ranking has usualRows unless more are asked for, and mostRows at most.
const UsualRows, MostRows = 20, 1000

// AllEvents joins the pages of a listing.
func (d *Client) AllEvents(ctx context.Context, req *api.ListEventsRequest) (events []*api.Event, err error) {
	req.NoWatched = true
	for req.PageSize = 1000; ; {
		page, err := d.Host.ListEvents(ctx, req)
		if err != nil {
			return nil, err
		}
		events = append(events, page.GetEvents()...)
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return events, nil
		}
	}
}

// EventsOf returns the latest events that moved some paths in a span of time.
func (d *Client) EventsOf(ctx context.Context, filter *api.PathFilter, since, until *timestamppb.Timestamp) (ids []uint64, err error) {
	page, err := d.Host.ListEvents(ctx, &api.ListEventsRequest{Filter: filter, Since: since, Until: until, MinPaths: 1, NoWatched: true, PageSize: 100})
	for _, e := range page.GetEvents() {
		ids = append(ids, e.GetId())
	}
	return ids, err
}

// EachPath visits every path of a listing.
func (d *Client) EachPath(ctx context.Context, req *api.ListPathsRequest, visit func(*api.Path)) error {
	return EachListed(ctx, d.Host.ListPaths, req, visit)
}

func EachListed(ctx context.Context, list func(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error), req *api.ListPathsRequest, visit func(*api.Path)) error {
	for req.PageSize = 5000; ; {
		page, err := list(ctx, req)
		if err != nil {
			return err
		}
		for _, p := range page.GetPaths() {
			visit(p)
		}
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return nil
		}
	}
}

func OneIn(e *api.Event, size uint32) uint32 { return (e.GetTally().GetReported() + size/2) / size }

// Draw lists a sample that should have about size paths. req.OneIn rests on a count, and a young event may have grown
// a thousandfold since that was read. So it is raised until the sample is not far too large, and then says what each path stands for.
func Draw(ctx context.Context, list func(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error), req *api.ListPathsRequest, size uint32) (paths []*api.Path, err error) {
	const excess = 5
	for req.PageSize = 5000; ; {
		page, err := list(ctx, req)
		if err != nil {
			return nil, err
		}
		paths, req.PageToken = append(paths, page.GetPaths()...), page.GetNextPageToken()
		if req.GetPageToken() == "" {
			return paths, nil
		} else if len(paths) >= excess*int(size) {
			paths, req.PageToken, req.OneIn = nil, "", excess*max(req.GetOneIn(), 1)
		}
	}
}

// Reported are the states of the paths that an event is said to have moved.
var Reported = []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED}

// VantagePointsOf returns those at which an event moved paths.
func (d *Client) VantagePointsOf(ctx context.Context, e *api.Event) (names []string, err error) {
	res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: e.GetId(), Round: e.GetRound(), Top: math.MaxInt32})
	for _, share := range res.GetTopVantagePoints() {
		names = append(names, share.GetName())
	}
	return names, err
}

// RoundsOf returns an event as it stood at the end of each earlier round, and as it is.
func RoundsOf(e *api.Event) (rounds []*api.Event) {
	for _, r := range e.GetRounds() {
		if r.GetNumber() < e.GetRound() {
			rounds = append(rounds, &api.Event{
				Id: e.GetId(), Round: r.GetNumber(), Status: api.EventStatus_EVENT_STATUS_UNDONE, BeganAt: r.GetBeganAt(), ClosedAt: r.GetClosedAt(), FromIgp: e.FromIgp,
			})
		}
	}
	return append(rounds, e)
}
