package server

import (
	"context"
	"slices"

	"changewatch.dev/changewatch/api"
)

// ExplainPath says why a path is in its state. The state is the shard's and the reasons are its planner's, so the
// state is read before and after them. If it keeps moving, the reasons are left out rather than let them contradict it.
func (s *Server) ExplainPath(ctx context.Context, req *api.ExplainPathRequest) (*api.ExplainPathResponse, error) {
	const tries = 3
	res, err := s.Service.ExplainPath(ctx, req)
	if err != nil {
		return nil, err
	}
	path, err := s.FindPath(ctx, req.GetVantagePoint(), res.GetRoute().GetDestination())
	for try := 0; try < tries && err == nil; try++ {
		before := res
		reasons, failed := s.askPlanner(ctx, &plannerQuestion{Path: path})
		if failed != nil {
			return nil, failed
		}
		if res, err = s.Service.ExplainPath(ctx, req); err == nil && sameStanding(before, res) {
			res.Reasons = *reasons
			break
		}
	}
	if err == nil && req.GetEarlier() { // after the open events, so that one which closes meanwhile is not missed
		res.Earlier, err = s.EarlierMoves(ctx, path)
	}
	return res, err
}

func sameStanding(a, b *api.ExplainPathResponse) bool {
	return a.GetRoute().GetStaleness() == b.GetRoute().GetStaleness() && slices.EqualFunc(a.GetStandings(), b.GetStandings(), func(x, y *api.Standing) bool {
		return x.GetEventId() == y.GetEventId() && x.GetState() == y.GetState()
	})
}
