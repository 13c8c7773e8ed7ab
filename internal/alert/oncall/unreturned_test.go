package oncall

import (
	"context"
	"slices"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// longWork is a cluster after an hour of maintenance: the detour has settled as event 1, and the way back is event 2.
// Event 3 was not part of the work.
type longWork struct{ Host }

func via(hop string, at route.Time) *api.Route {
	return &api.Route{Hops: []string{"192.0.2.1", "192.0.2." + hop, "192.0.2.9"}, Stop: api.Stop_STOP_REACHED, MeasuredAt: wire.Stamp(at)}
}

func (longWork) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	return &api.ListEventsResponse{Events: []*api.Event{{Id: 3, BeganAt: wire.Stamp(30)}, {Id: 2, BeganAt: wire.Stamp(20)}, {Id: 1, BeganAt: wire.Stamp(10)}}}, nil
}

func (longWork) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{TopVantagePoints: []*api.Share{{Name: "ams"}}}, nil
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
		add(via("2", 1), via("3", 11), nil, "back", "back by itself", "never traced", "away", "elsewhere", "away again")
		add(via("2", 1), nil, nil, "unknown")
	case 2:
		add(via("3", 11), via("2", 21), nil, "back", "away again")
		add(via("3", 11), via("4", 21), nil, "elsewhere")
	case 3:
		add(via("2", 1), via("3", 31), nil, "unplanned")
	default:
		add(nil, nil, via("2", 40), "back by itself")
		add(nil, nil, via("2", 1), "never traced")
		add(nil, nil, via("3", 40), "away again")
	}
	return res, nil
}

func TestPathsAreBackOnlyOnTheirRoutesFromBeforeTheWork(t *testing.T) {
	var got []string
	err := (&Desk{host: longWork{}}).eachUnreturned(t.Context(), work{Window: &api.Window{EventIds: []uint64{1, 2}}}, place{}, func(p *api.Path) bool {
		got = append(got, p.Destination)
		return true
	})
	if want := []string{"away", "away again", "elsewhere", "never traced", "unknown"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}
