package oncall

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// movedOn is a cluster some time after an event that took paths from hop 2 to hop 3 and was undone at 20.
type movedOn struct{ Host }

func (movedOn) Upgrading() bool { return false }

var afterwards = map[string]struct {
	history []*api.Change
	now     *api.Route
	current bool
}{
	// back
	"203.0.113.1": {nil, via("2", 25), true},
	// never traced
	"203.0.113.2": {nil, via("2", 1), true},
	// back, then moved
	"203.0.113.3": {[]*api.Change{{Previous: via("3", 11), Route: via("2", 25)}}, via("4", 40), true},
	// never traced, then hit
	"203.0.113.4": {[]*api.Change{{Previous: via("2", 1), Route: via("4", 40), Fate: api.Fate_FATE_IN_EVENT}}, via("4", 40), true},
	// stuck
	"203.0.113.5": {[]*api.Change{{Previous: via("2", 1), Route: via("3", 11), Fate: api.Fate_FATE_IN_EVENT}}, via("3", 30), true},
	// in doubt
	"203.0.113.6": {nil, via("3", 11), false},
}

func undoneEvent() *api.Event {
	return &api.Event{Id: 1, Status: api.EventStatus_EVENT_STATUS_UNDONE, ClosedAt: wire.Stamp(20), Tally: &api.Tally{Reported: 600}}
}

func (movedOn) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	return &api.ListEventsResponse{Events: []*api.Event{undoneEvent()}}, nil
}

func (movedOn) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{TopVantagePoints: []*api.Share{{Name: "ams"}}}, nil
}

func (movedOn) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res := &api.ListPathsResponse{}
	for dest, p := range afterwards {
		path := &api.Path{Destination: dest, Route: p.now, Current: &p.current}
		if req.GetEventId() != 0 {
			path = &api.Path{Destination: dest, OldRoute: via("2", 1), NewRoute: via("3", 11)}
		}
		res.Paths = append(res.Paths, path)
	}
	return res, nil
}

func (movedOn) GetHistory(_ context.Context, req *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: afterwards[req.GetDestination()].history}, nil
}

func (movedOn) ReadCatalog(context.Context, func(*catalog.State)) (route.Time, error) { return 0, nil }

func TestALaterEventDoesNotUndoARecovery(t *testing.T) {
	res := &api.GetEventResponse{Event: undoneEvent()}
	_, err := (&Desk{host: movedOn{}}).assess(t.Context(), res, nil)
	got := res.GetRecovery()
	if want := (&api.Recovery{Back: 300, Away: 100, Unsure: 200, Sampled: 6}); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func TestAWindowCountsThePathsThatAnUndoLeftBehind(t *testing.T) {
	got, _, err := (&Desk{host: movedOn{}}).aftermath(t.Context(), work{Window: &api.Window{EventIds: []uint64{1}}}, func([]*api.Path) {})
	// The ones with no trace since are not known to be back.
	if err != nil || got.GetPaths() != 3 || got.GetExamples()[1].GetDestination() != "203.0.113.5" || got.GetExamples()[2].GetDestination() != "203.0.113.6" {
		t.Errorf("got %v and %v", got, err)
	}
}

// leftBehind is movedOn, where a later event has found every path on the first one's detour.
type leftBehind struct{ movedOn }

func (leftBehind) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: []*api.Change{{Previous: via("2", 1), Route: via("3", 30), Fate: api.Fate_FATE_IN_EVENT, EventId: 2}}}, nil
}

func TestAPathFirstTracedOnItsDetourAfterTheUndoIsNotBack(t *testing.T) {
	p := &api.Path{Destination: "203.0.113.5", OldRoute: via("2", 1), NewRoute: via("3", 11)}
	found, err := (&Desk{host: leftBehind{}}).afterEvent(t.Context(), undoneEvent(), []*api.Path{p})
	if err != nil || found[p] == back {
		t.Errorf("got %v and %v", found[p], err)
	}
}

// tracedLate is movedOn, where the undone event itself has been given every path's first trace.
type tracedLate struct{ movedOn }

func (tracedLate) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: []*api.Change{{Previous: via("2", 1), Route: via("3", 30), Fate: api.Fate_FATE_IN_EVENT, EventId: 1}}}, nil
}

func TestAMoveThatIsTracedOnlyAfterTheUndoIsNoReturn(t *testing.T) {
	p := &api.Path{Destination: "203.0.113.5", OldRoute: via("2", 1), NewRoute: via("7", 11)}
	found, err := (&Desk{host: tracedLate{}}).afterEvent(t.Context(), undoneEvent(), []*api.Path{p})
	if err != nil || found[p] != away {
		t.Errorf("got %v and %v", found[p], err)
	}
}

// retraced is a cluster with one path, which has had these routes.
type retraced struct {
	movedOn
	history []*api.Change
}

func (r retraced) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{Changes: r.history}, nil
}

func (r retraced) ListPaths(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	return &api.ListPathsResponse{Paths: []*api.Path{{Route: r.history[len(r.history)-1].GetRoute(), Current: new(true)}}}, nil
}

func TestAChangeElsewhereIsNotBlamedOnAnEventThatIsOver(t *testing.T) {
	way := func(at route.Time, hops ...int) *api.Route { return (&scene{stage: &stage{now: at}}).way(hops...) }
	e, old, detour := undoneEvent(), way(5, 1, 2, 3, 6, 99), way(0, 1, 4, 5, 6, 99)
	e.BeganAt, e.Cause = wire.Stamp(10), &api.Cause{Ends: []*api.Suspect{{Address: "192.0.2.1"}, {Address: "192.0.2.2"}}}
	for name, c := range map[string]struct {
		now  *api.Route
		want whereabouts
	}{
		"a change further on":                {way(30, 1, 2, 3, 7, 99), back},
		"a change just past the link":        {way(30, 1, 2, 8, 7, 99), back},
		"an earlier event has ended too":     {way(30, 1, 9, 99), back},
		"a change further on, on the detour": {way(30, 1, 4, 5, 7, 99), away},
		"another way round the link":         {way(30, 1, 8, 3, 6, 99), away},
		"cut off behind the link":            {way(30, 1, 2, 3), away},
	} {
		history := []*api.Change{
			{Route: way(1, 1, 9, 99)},
			{Previous: way(1, 1, 9, 99), Route: old, Fate: api.Fate_FATE_IN_EVENT, EventId: 7},
			{Previous: old, Route: c.now, Fate: api.Fate_FATE_NOT_SPREADING},
		}
		p := &api.Path{OldRoute: old, NewRoute: detour}
		if found, err := (&Desk{host: retraced{history: history}}).afterEvent(t.Context(), e, []*api.Path{p}); err != nil || found[p] != c.want {
			t.Errorf("%s: got %v and %v, want %v", name, found[p], err, c.want)
		}
	}
}

// relapsed is movedOn, where the event happened again at 28.
type relapsed struct{ movedOn }

func (relapsed) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{Event: &api.Event{Rounds: []*api.Round{{Number: 2, BeganAt: wire.Stamp(28)}}}}, nil
}

func TestATraceInALaterRoundDoesNotShowAPathAway(t *testing.T) {
	p := &api.Path{Destination: "203.0.113.5", OldRoute: via("2", 1), NewRoute: via("3", 11)}
	found, err := (&Desk{host: relapsed{}}).afterEvent(t.Context(), undoneEvent(), []*api.Path{p})
	if err != nil || found[p] == away {
		t.Errorf("got %v and %v", found[p], err)
	}
}

// mendedAgain is movedOn, where a later undo has cast doubt on every stored route.
type mendedAgain struct{ movedOn }

func (m mendedAgain) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res, err := m.movedOn.ListPaths(ctx, req)
	for _, p := range res.GetPaths() {
		p.Current, p.Staleness = new(false), api.Staleness_STALENESS_SUSPECTED
	}
	return res, err
}

func TestARouteThatIsNotCurrentDoesNotShowAPathAway(t *testing.T) {
	for dest, want := range map[string]whereabouts{"203.0.113.5": unsure, "203.0.113.3": back} {
		p := &api.Path{Destination: dest, OldRoute: via("2", 1), NewRoute: via("3", 11)}
		found, err := (&Desk{host: mendedAgain{}}).afterEvent(t.Context(), undoneEvent(), []*api.Path{p})
		if err != nil || found[p] != want {
			t.Errorf("%s: got %v and %v, want %v", dest, found[p], err, want)
		}
	}
}

func (movedOn) Trails(context.Context, map[route.VP][]route.Addr, route.Time, route.Time) ([]route.Trail, error) {
	return nil, nil
}
