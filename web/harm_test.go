package web_test

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
)

// aftermath is an incident whose outage has ended in a detour, and whose predicted routes run out.
type aftermath struct{ incident }

func (*aftermath) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	e := &api.Event{
		Id: 7, Round: 1, Status: api.EventStatus_EVENT_STATUS_OPEN, BeganAt: minute(280), Tally: &api.Tally{Reported: 50},
		Rounds: []*api.Round{{Number: 1, BeganAt: minute(280), Paths: new(uint32(50))}},
		Effect: &api.Effect{Round: 1, Harm: api.Harm_HARM_REROUTED, Paths: 50, Sampled: 50, Measured: 50, Healed: new(uint32(40))},
	}
	return &api.ListEventsResponse{AsOf: minute(290), Events: []*api.Event{e}}, nil
}

func (*aftermath) ListPaths(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	return &api.ListPathsResponse{AsOf: minute(290), Paths: []*api.Path{{
		VantagePoint: "ams", Destination: destination(0), State: api.PathState_PATH_STATE_CHANGED, OldRoute: through("1 2 3 4", 0), NewRoute: through("1 2", 1),
	}}}, nil
}

func (*aftermath) GetImpact(_ context.Context, req *api.GetImpactRequest) (*api.GetImpactResponse, error) {
	return &api.GetImpactResponse{AsOf: minute(290), Warnings: []string{"Asked of " + req.GetFilter().GetVantagePoint()}}, nil
}

func TestThePageTellsOfAnOutageThatEndedInADetour(t *testing.T) {
	b := visitOf(t, &aftermath{}, "#/impact")
	b.search("customer=acme")
	b.see("cut off 40 for a time", "40 unreachable earlier")
}

func TestThePageSaysWhereANewRouteRunsOut(t *testing.T) {
	visitOf(t, &aftermath{}, "#/event/7").see("not known after hop 2")
}

func TestThePageAsksForAnImpactAtOneVantagePoint(t *testing.T) {
	visitOf(t, &aftermath{}, "#/impact?of=10.0.0.1&vp=ams").see("Asked of ams")
}
