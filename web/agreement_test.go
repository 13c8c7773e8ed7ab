package web_test

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

// moving stands in for a cluster whose answers change while the page is open.
type moving struct {
	incident
	// relapsed gives the incident a second round.
	relapsed atomic.Bool
}

func (m *moving) latest(round uint32) uint32 {
	if m.relapsed.Load() {
		return cmp.Or(round, 2)
	}
	return 1
}

func (m *moving) DescribeEvent(ctx context.Context, req *api.DescribeEventRequest) (*api.Description, error) {
	req.Round = m.latest(req.GetRound())
	d, err := m.incident.DescribeEvent(ctx, req)
	d.Routers = &api.Graph{
		Nodes: []*api.GraphNode{{Kind: api.NodeKind_NODE_KIND_VANTAGE_POINT, Id: "ams"}, {Kind: api.NodeKind_NODE_KIND_ORIGIN, Id: "AS64530"}},
		Links: []*api.GraphLink{{From: 0, To: 1, Kind: api.LinkKind_LINK_KIND_KEPT, Paths: 5}},
	}
	return d, err
}

func (m *moving) GetEvent(ctx context.Context, req *api.GetEventRequest) (*api.GetEventResponse, error) {
	req.Round = m.latest(req.GetRound())
	return m.incident.GetEvent(ctx, req)
}

func (m *moving) GetStatus(ctx context.Context, req *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	s, err := m.incident.GetStatus(ctx, req)
	s.Paused, s.RecheckBoundS = true, 600
	return s, err
}

func (*moving) ListAlerts(context.Context, *api.ListAlertsRequest) (*api.ListAlertsResponse, error) {
	return &api.ListAlertsResponse{AsOf: minute(290)}, nil
}

func (*moving) ListWindows(context.Context, *api.ListWindowsRequest) (*api.ListWindowsResponse, error) {
	return &api.ListWindowsResponse{AsOf: minute(290), Windows: []*api.Window{
		{Name: "drain", Start: minute(280), End: minute(300), Hops: []string{"core1"}},
		{Name: "reboot", Start: minute(280), End: minute(300), Hops: []string{"core2"}, AllowUnreachable: true},
	}}, nil
}

func (*moving) Trace(context.Context, *api.TraceRequest) (*api.GetRouteResponse, error) {
	return &api.GetRouteResponse{AsOf: minute(290), Route: through("1 2", 290), OneOff: true}, nil
}

func TestALaterPageStaysWithItsRoundWhenTheEventHappensAgain(t *testing.T) {
	m := &moving{}
	b := visitOf(t, m, "#/event/24")
	b.see("1 to 25 of")
	b.choose("Next")
	b.see("26 to 50 of")
	m.relapsed.Store(true)
	b.see("changewatch export event 24 --round 1 ")
}

func TestAnOriginInTheGraphPicksThePathsToIt(t *testing.T) {
	b := visitOf(t, &moving{}, "#/event/24")
	b.await(`document.querySelector('svg a[href*="only=AS64530"]')`)
}

func TestThePageSaysWhichWindowAllowsAnOutage(t *testing.T) {
	visitOf(t, &moving{}, "#/alerts").see("pages 0 core1", "is allowed 0 core2")
}

func TestNoPathIsSaidToBeCheckedWhileProbingIsPaused(t *testing.T) {
	visitOf(t, &moving{}, "#/cluster").see("none is checked while probing is paused")
}

func TestATraceGoesWhenItsQuestionChanges(t *testing.T) {
	b := visitOf(t, &moving{}, "#/trace?to=192.0.2.1")
	b.await(`document.querySelector("select[name=from]")?.value === "ams"`) // it is offline
	b.click("main form button", 0)
	b.see("10.0.0.2")
	b.click("main form input", 0)
	b.press("1")
	b.await(`!document.body.innerText.includes("10.0.0.2")`)
}

// marking gives the calls that mark a search's paths a time of their own. Once they fail, theirs is the page's oldest answer.
type marking struct {
	incident
	failing atomic.Bool
}

func (m *marking) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	page, err := m.incident.ListPaths(ctx, req)
	if len(req.GetOnly()) > 0 {
		if page.AsOf = minute(297); m.failing.Load() {
			err = connect.NewError(connect.CodeUnavailable, errors.New("the shard has no leader"))
		}
	}
	return page, err
}

func TestASearchKeepsNoOldTime(t *testing.T) {
	m := &marking{}
	b := visitOf(t, m, "#/search?q=customer%3Dacme")
	b.see("moved in event 24")
	m.failing.Store(true)
	b.see("07:57:00")
}
