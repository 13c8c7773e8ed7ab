package oncall

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

// flapped is movedOn after a second round, at 50, which moved none of the paths that the first left behind.
type flapped struct{ movedOn }

func (flapped) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	e := undoneEvent()
	e.Round, e.BeganAt, e.ClosedAt = 2, wire.Stamp(50), wire.Stamp(60)
	e.Rounds = []*api.Round{{Number: 1, BeganAt: wire.Stamp(10), ClosedAt: wire.Stamp(20)}, {Number: 2, BeganAt: e.BeganAt, ClosedAt: e.ClosedAt}}
	return &api.ListEventsResponse{Events: []*api.Event{e}}, nil
}

func (h flapped) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	if req.GetEventId() != 0 && req.GetRound() != 1 {
		return &api.ListPathsResponse{}, nil
	}
	return h.movedOn.ListPaths(ctx, req)
}

func TestALaterRoundHidesNoPathThatAnEarlierLeftBehind(t *testing.T) {
	for name, w := range map[string]*api.Window{"within the window": {End: wire.Stamp(70)}, "after it": {End: wire.Stamp(30)}} {
		w.EventIds = []uint64{1}
		if got, _, err := (&Desk{host: flapped{}}).aftermath(t.Context(), work{Window: w}, func([]*api.Path) {}); err != nil || got.GetPaths() != 3 {
			t.Errorf("with a second round %s: %v and %v", name, got, err)
		}
	}
}
