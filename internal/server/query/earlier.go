package query

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

const mostEarlierMoves = 5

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
