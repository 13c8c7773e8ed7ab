package query

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
)

// StreamPaths sends one page after another. Each is a fresh read, made while the one before is being sent.
func (s *Service) StreamPaths(ctx context.Context, req *api.ListPathsRequest, out *connect.ServerStream[api.ListPathsResponse]) error {
	req.PageSize = cmp.Or(req.GetPageSize(), streamPage)
	if req.GetEventId() != 0 && (req.GetRoutes() || req.GetDetails()) {
		if ended, err := s.streamMoves(ctx, req, out.Send); ended || err != nil {
			return err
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

// streamPage keeps a message well under the 4 MiB that gRPC clients accept by default.
const streamPage = 4000
