package hosttest

import (
	"context"
	"fmt"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// MovedOn is a cluster some time after an event that took paths from hop 2 to hop 3 and was undone at 20.
type MovedOn struct{ host.Host }

func (MovedOn) Mixed() bool { return false }

var afterwards = map[string]struct {
	history []*api.Change
	now     *api.Route
	current bool
}{
	// back
	"203.0.113.1": {nil, Via("2", 25), true},
	// never traced
	"203.0.113.2": {nil, Via("2", 1), true},
	// back, then moved
	"203.0.113.3": {[]*api.Change{{Previous: Via("3", 11), Route: Via("2", 25)}}, Via("4", 40), true},
	// never traced, then hit
	"203.0.113.4": {[]*api.Change{{Previous: Via("2", 1), Route: Via("4", 40), Fate: api.Fate_FATE_IN_EVENT}}, Via("4", 40), true},
	// stuck
	"203.0.113.5": {[]*api.Change{{Previous: Via("2", 1), Route: Via("3", 11), Fate: api.Fate_FATE_IN_EVENT}}, Via("3", 30), true},
	// in doubt
	"203.0.113.6": {nil, Via("3", 11), false},
}

// UndoneEvent is that event.
func UndoneEvent() *api.Event {
	return &api.Event{Id: 1, Status: api.EventStatus_EVENT_STATUS_UNDONE, ClosedAt: wire.Stamp(20), Tally: &api.Tally{Reported: 600}}
}

func (MovedOn) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	return &api.ListEventsResponse{Events: []*api.Event{UndoneEvent()}}, nil
}

func (MovedOn) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{TopVantagePoints: []*api.Share{{Name: "ams"}}}, nil
}

func (MovedOn) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res := &api.ListPathsResponse{}
	for dest, p := range afterwards {
		path := &api.Path{Destination: dest, Route: p.now, Current: &p.current}
		if req.GetEventId() != 0 {
			path = &api.Path{Destination: dest, OldRoute: Via("2", 1), NewRoute: Via("3", 11)}
		}
		res.Paths = append(res.Paths, path)
	}
	return res, nil
}

func (MovedOn) GetHistory(_ context.Context, req *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: afterwards[req.GetDestination()].history}, nil
}

func (MovedOn) ReadCatalog(context.Context, func(*catalog.State)) (route.Time, error) { return 0, nil }

func (MovedOn) Trails(context.Context, map[route.VP][]route.Addr, route.Time, route.Time) ([]route.Trail, error) {
	return nil, nil
}

// Via is a route by one hop that was traced at some time.
func Via(hop string, at route.Time) *api.Route {
	return &api.Route{Hops: []string{"192.0.2.1", "192.0.2." + hop, "192.0.2.9"}, Stop: api.Stop_STOP_REACHED, MeasuredAt: wire.Stamp(at)}
}

// Way is a route that was traced at some time through hops of 192.0.2.0/24. It is refused unless the last is 99.
func Way(at route.Time, hops ...int) *api.Route {
	r := &api.Route{Stop: api.Stop_STOP_UNREACHABLE, MeasuredAt: wire.Stamp(at)}
	for _, hop := range hops {
		r.Hops = append(r.Hops, fmt.Sprint("192.0.2.", hop))
	}
	if hops[len(hops)-1] == 99 {
		r.Stop = api.Stop_STOP_REACHED
	}
	return r
}
