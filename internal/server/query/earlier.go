package query

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const mostEarlierMoves = 5

// addRoundsAt names the events that had a path at a past time, with the latest's new route if no trace had shown that by then.
func (s *Service) addRoundsAt(ctx context.Context, res *api.GetRouteResponse, at route.Time) error {
	its := &api.PathFilter{VantagePoint: res.GetVantagePoint(), Prefix: res.GetDestination()}
	list, err := s.ListEvents(ctx, &api.ListEventsRequest{Filter: its, Since: wire.Stamp(at), Until: wire.Stamp(at + 1), NoWatched: true})
	latest := wire.Time(res.GetRoute().GetMeasuredAt())
	for _, e := range slices.Backward(list.GetEvents()) {
		for _, r := range e.GetRounds() {
			began := wire.Time(r.GetBeganAt())
			if r.GetPaths() == 0 || began > at || r.GetClosedAt() != nil && wire.Time(r.GetClosedAt()) <= at {
				continue
			}
			page, err := s.ListPaths(ctx, &api.ListPathsRequest{EventId: e.GetId(), Round: r.GetNumber(), Filter: its, Routes: true})
			if err != nil && connect.CodeOf(err) != connect.CodeNotFound { // it may just have aged out
				return err
			}
			for _, p := range page.GetPaths() {
				res.EventIds = append(res.EventIds, e.GetId())
				if next := p.GetNewRoute(); next != nil && latest < began {
					res.Predicted, next.Predicted, next.MeasuredAt, latest = next, true, nil, began
				}
			}
		}
	}
	return err
}

// EarlierMoves returns the last rounds that moved a path and are over. Its history cannot tell, since most moves are never traced.
func (s *Service) EarlierMoves(ctx context.Context, path Path) (moves []*api.EarlierMove, err error) {
	its := &api.PathFilter{VantagePoint: string(path.VP), Prefix: path.Dest.String()}
	list, err := s.ListEvents(ctx, &api.ListEventsRequest{Filter: its, NoWatched: true})
	if err != nil {
		return nil, err
	}
	for _, e := range list.GetEvents() {
		for _, r := range e.GetRounds() {
			if r.GetClosedAt() != nil && r.GetPaths() > 0 {
				moves = append(moves, &api.EarlierMove{EventId: e.GetId(), Round: &api.Round{Number: r.Number, BeganAt: r.BeganAt, ClosedAt: r.ClosedAt}})
			}
		}
	}
	slices.SortFunc(moves, func(a, b *api.EarlierMove) int { return b.Round.BeganAt.AsTime().Compare(a.Round.BeganAt.AsTime()) })
	moves = moves[:min(len(moves), mostEarlierMoves)]
	for _, m := range moves {
		page, err := s.ListPaths(ctx, &api.ListPathsRequest{EventId: m.EventId, Round: m.Round.Number, Filter: its})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound { // it may just have aged out
			return nil, err
		}
		for _, p := range page.GetPaths() {
			m.State = p.GetState()
		}
	}
	return slices.DeleteFunc(moves, func(m *api.EarlierMove) bool { return m.State == 0 }), nil
}
