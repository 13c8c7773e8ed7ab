package query

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/room"
)

// StreamPaths sends one page after another. Each is a fresh read, made while the one before is being sent.
func (s *Service) StreamPaths(ctx context.Context, req *api.ListPathsRequest, out *connect.ServerStream[api.ListPathsResponse]) error {
	req.PageSize = cmp.Or(req.GetPageSize(), streamPage)
	sieve, err := s.sieveFor(ctx, req)
	if err != nil {
		return err
	}
	if sieve == nil && req.GetEventId() != 0 && (req.GetRoutes() || req.GetDetails() || needsSifting(req)) {
		// Pages that were made too far ahead grow too old to send. One stall must not leave a stream to a single server.
		for ahead := room.Ahead(ctx, mostListers*(2+2*len(s.store.Helpers(0)))); ahead >= 0; ahead = ahead*2/3 - 1 {
			if ended, err := s.streamMoves(ctx, req, ahead, out.Send); ended || err != nil {
				return err
			}
		}
	}
	var sending errgroup.Group
	for {
		page, err := s.ListPaths(ctx, req)
		if err := cmp.Or(sending.Wait(), err); err != nil {
			return err
		}
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return out.Send(page)
		}
		sending.Go(func() error { return out.Send(page) })
	}
}

// streamPage is few enough paths that a message seldom has to be split.
const streamPage = 4000
