package recovery

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/server/wire"
)

// leftBehind is movedOn, where a later event has found every path on the first one's detour.
type leftBehind struct{ hosttest.MovedOn }

func (leftBehind) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: []*api.Change{{Previous: hosttest.Via("2", 1), Route: hosttest.Via("3", 30), Fate: api.Fate_FATE_IN_EVENT, EventId: 2}}}, nil
}

func TestAPathFirstTracedOnItsDetourAfterTheUndoIsNotBack(t *testing.T) {
	p := &api.Path{Destination: "203.0.113.5", OldRoute: hosttest.Via("2", 1), NewRoute: hosttest.Via("3", 11)}
	found, err := AfterEvent(t.Context(), &host.Client{Host: leftBehind{}}, hosttest.UndoneEvent(), []*api.Path{p})
	if err != nil || found[p] == Back {
		t.Errorf("got %v and %v", found[p], err)
	}
}

// tracedLate is movedOn, where the undone event itself has been given every path's first trace.
type tracedLate struct{ hosttest.MovedOn }

func (tracedLate) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: []*api.Change{{Previous: hosttest.Via("2", 1), Route: hosttest.Via("3", 30), Fate: api.Fate_FATE_IN_EVENT, EventId: 1}}}, nil
}

func TestAMoveThatIsTracedOnlyAfterTheUndoIsNoReturn(t *testing.T) {
	p := &api.Path{Destination: "203.0.113.5", OldRoute: hosttest.Via("2", 1), NewRoute: hosttest.Via("7", 11)}
	found, err := AfterEvent(t.Context(), &host.Client{Host: tracedLate{}}, hosttest.UndoneEvent(), []*api.Path{p})
	if err != nil || found[p] != Away {
		t.Errorf("got %v and %v", found[p], err)
	}
}

// retraced is a cluster with one path, which has had these routes.
type retraced struct {
	hosttest.MovedOn
	history []*api.Change
}

func (r retraced) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: r.history}, nil
}

func (r retraced) ListPaths(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	return &api.ListPathsResponse{Paths: []*api.Path{{Route: r.history[len(r.history)-1].GetRoute(), Current: new(true)}}}, nil
}

func TestAChangeElsewhereIsNotBlamedOnAnEventThatIsOver(t *testing.T) {
	e, old, detour := hosttest.UndoneEvent(), hosttest.Way(5, 1, 2, 3, 6, 99), hosttest.Way(0, 1, 4, 5, 6, 99)
	e.BeganAt, e.Cause = wire.Stamp(10), &api.Cause{Ends: []*api.Suspect{{Address: "192.0.2.1"}, {Address: "192.0.2.2"}}}
	for name, c := range map[string]struct {
		now  *api.Route
		want Whereabouts
	}{
		"a change further on":                {hosttest.Way(30, 1, 2, 3, 7, 99), Back},
		"a change just past the link":        {hosttest.Way(30, 1, 2, 8, 7, 99), Back},
		"an earlier event has ended too":     {hosttest.Way(30, 1, 9, 99), Back},
		"a change further on, on the detour": {hosttest.Way(30, 1, 4, 5, 7, 99), Away},
		"another way round the link":         {hosttest.Way(30, 1, 8, 3, 6, 99), Away},
		"cut off behind the link":            {hosttest.Way(30, 1, 2, 3), Away},
	} {
		history := []*api.Change{
			{Route: hosttest.Way(1, 1, 9, 99)},
			{Previous: hosttest.Way(1, 1, 9, 99), Route: old, Fate: api.Fate_FATE_IN_EVENT, EventId: 7},
			{Previous: old, Route: c.now, Fate: api.Fate_FATE_NOT_SPREADING},
		}
		p := &api.Path{OldRoute: old, NewRoute: detour}
		if found, err := AfterEvent(t.Context(), &host.Client{Host: retraced{history: history}}, e, []*api.Path{p}); err != nil || found[p] != c.want {
			t.Errorf("%s: got %v and %v, want %v", name, found[p], err, c.want)
		}
	}
}

// relapsed is movedOn, where the event happened again at 28.
type relapsed struct{ hosttest.MovedOn }

func (relapsed) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{Event: &api.Event{Rounds: []*api.Round{{Number: 2, BeganAt: wire.Stamp(28)}}}}, nil
}

func TestATraceInALaterRoundDoesNotShowAPathAway(t *testing.T) {
	p := &api.Path{Destination: "203.0.113.5", OldRoute: hosttest.Via("2", 1), NewRoute: hosttest.Via("3", 11)}
	found, err := AfterEvent(t.Context(), &host.Client{Host: relapsed{}}, hosttest.UndoneEvent(), []*api.Path{p})
	if err != nil || found[p] == Away {
		t.Errorf("got %v and %v", found[p], err)
	}
}

// mendedAgain is movedOn, where a later undo has cast doubt on every stored route.
type mendedAgain struct{ hosttest.MovedOn }

func (m mendedAgain) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res, err := m.MovedOn.ListPaths(ctx, req)
	for _, p := range res.GetPaths() {
		p.Current, p.Staleness = new(false), api.Staleness_STALENESS_SUSPECTED
	}
	return res, err
}

func TestARouteThatIsNotCurrentDoesNotShowAPathAway(t *testing.T) {
	for dest, want := range map[string]Whereabouts{"203.0.113.5": unsure, "203.0.113.3": Back} {
		p := &api.Path{Destination: dest, OldRoute: hosttest.Via("2", 1), NewRoute: hosttest.Via("3", 11)}
		found, err := AfterEvent(t.Context(), &host.Client{Host: mendedAgain{}}, hosttest.UndoneEvent(), []*api.Path{p})
		if err != nil || found[p] != want {
			t.Errorf("%s: got %v and %v, want %v", dest, found[p], err, want)
		}
	}
}
