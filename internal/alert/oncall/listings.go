package oncall

import (
	"context"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

// allEvents joins the pages of a listing.
func (d *Desk) allEvents(ctx context.Context, req *api.ListEventsRequest) (events []*api.Event, err error) {
	req.NoWatched = true
	for req.PageSize = 1000; ; {
		page, err := d.host.ListEvents(ctx, req)
		if err != nil {
			return nil, err
		}
		events = append(events, page.GetEvents()...)
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return events, nil
		}
	}
}

// eventsOf returns the latest events that moved some paths in a span of time.
func (d *Desk) eventsOf(ctx context.Context, filter *api.PathFilter, since, until *timestamppb.Timestamp) (ids []uint64, err error) {
	page, err := d.host.ListEvents(ctx, &api.ListEventsRequest{Filter: filter, Since: since, Until: until, MinPaths: 1, NoWatched: true, PageSize: 100})
	for _, e := range page.GetEvents() {
		ids = append(ids, e.GetId())
	}
	return ids, err
}

// eachPath visits every path of a listing.
func (d *Desk) eachPath(ctx context.Context, req *api.ListPathsRequest, visit func(*api.Path)) error {
	return eachListed(ctx, d.host.ListPaths, req, visit)
}

func eachListed(ctx context.Context, list func(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error), req *api.ListPathsRequest, visit func(*api.Path)) error {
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

// reported are the states of the paths that an event is said to have moved.
var reported = []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED}
