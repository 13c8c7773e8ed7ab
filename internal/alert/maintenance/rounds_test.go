package maintenance

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/server/wire"
)

// flapped is movedOn after a second round, at 50, which moved none of the paths that the first left behind.
type flapped struct{ hosttest.MovedOn }

func (flapped) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	e := hosttest.UndoneEvent()
	e.Round, e.BeganAt, e.ClosedAt = 2, wire.Stamp(50), wire.Stamp(60)
	e.Rounds = []*api.Round{{Number: 1, BeganAt: wire.Stamp(10), ClosedAt: wire.Stamp(20)}, {Number: 2, BeganAt: e.BeganAt, ClosedAt: e.ClosedAt}}
	return &api.ListEventsResponse{Events: []*api.Event{e}}, nil
}

func (h flapped) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	if req.GetEventId() != 0 && req.GetRound() != 1 {
		return &api.ListPathsResponse{}, nil
	}
	return h.MovedOn.ListPaths(ctx, req)
}

func TestALaterRoundHidesNoPathThatAnEarlierLeftBehind(t *testing.T) {
	for name, w := range map[string]*api.Window{"within the window": {End: wire.Stamp(70)}, "after it": {End: wire.Stamp(30)}} {
		w.EventIds = []uint64{1}
		if got, _, err := (&Keeper{Book: &inventory.Book{Client: &host.Client{Host: flapped{}}}}).aftermath(t.Context(), &work{Window: w}, func([]*api.Path) {}); err != nil || got.GetPaths() != 3 {
			t.Errorf("with a second round %s: %v and %v", name, got, err)
		}
	}
}

func TestAWindowCountsThePathsThatAnUndoLeftBehind(t *testing.T) {
	got, _, err := (&Keeper{Book: &inventory.Book{Client: &host.Client{Host: hosttest.MovedOn{}}}}).aftermath(t.Context(), &work{Window: &api.Window{EventIds: []uint64{1}}}, func([]*api.Path) {})
	// The ones with no trace since are not known to be back.
	if err != nil || got.GetPaths() != 3 || got.GetExamples()[1].GetDestination() != "203.0.113.5" || got.GetExamples()[2].GetDestination() != "203.0.113.6" {
		t.Errorf("got %v and %v", got, err)
	}
}
