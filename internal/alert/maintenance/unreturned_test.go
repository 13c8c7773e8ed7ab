package maintenance

import (
	"context"
	"slices"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/server/wire"
)

// longWork is a cluster after an hour of maintenance: the detour has settled as event 1, and the way back is event 2.
// Event 3 was not part of the work.
type longWork struct{ host.Host }

func (longWork) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	return &api.ListEventsResponse{Events: []*api.Event{{Id: 3, BeganAt: wire.Stamp(30)}, {Id: 2, BeganAt: wire.Stamp(20)}, {Id: 1, BeganAt: wire.Stamp(10)}}}, nil
}

func (longWork) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{TopVantagePoints: []*api.Share{{Name: "ams"}}}, nil
}

func (longWork) CountPaths(context.Context, *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	return &api.CountPathsResponse{Paths: 1}, nil
}

func (longWork) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res := &api.ListPathsResponse{}
	add := func(before, after, now *api.Route, dests ...string) {
		for _, d := range dests {
			res.Paths = append(res.Paths, &api.Path{Destination: d, OldRoute: before, NewRoute: after, Route: now, Current: new(true)})
		}
	}
	switch req.EventId {
	case 1:
		add(hosttest.Via("2", 1), hosttest.Via("3", 11), nil, "back", "back by itself", "never traced", "away", "elsewhere", "away again")
		add(hosttest.Via("2", 1), nil, nil, "unknown")
	case 2:
		add(hosttest.Via("3", 11), hosttest.Via("2", 21), nil, "back", "away again")
		add(hosttest.Via("3", 11), hosttest.Via("4", 21), nil, "elsewhere")
	case 3:
		add(hosttest.Via("2", 1), hosttest.Via("3", 31), nil, "unplanned")
	default:
		add(nil, nil, hosttest.Via("2", 40), "back by itself")
		add(nil, nil, hosttest.Via("2", 1), "never traced")
		add(nil, nil, hosttest.Via("3", 40), "away again")
	}
	return res, nil
}

func TestPathsAreBackOnlyOnTheirRoutesFromBeforeTheWork(t *testing.T) {
	var got []string
	err := (&Keeper{Book: &inventory.Book{Client: &host.Client{Host: longWork{}}}}).eachUnreturned(t.Context(), &work{Window: &api.Window{EventIds: []uint64{1, 2}}}, host.Place{}, func(p *api.Path) bool {
		got = append(got, p.Destination)
		return true
	})
	if want := []string{"away", "away again", "elsewhere", "never traced", "unknown"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}
