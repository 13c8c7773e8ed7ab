package server

import (
	"context"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// fencing begins every call that may write with an entry of its own, so that whatever it then reads includes the writes
// that its caller gave up. It may find its work done, or refuse it, and no earlier write can still prove that wrong.
func (s *Server) fencing() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			// A trace answers with a measurement, which no write replaces.
			if spec := req.Spec(); spec.IdempotencyLevel != connect.IdempotencyNoSideEffects && spec.Procedure != api.ChangewatchTraceProcedure {
				if err := s.Fence(ctx); err != nil {
					return nil, err
				}
			}
			return next(ctx, req)
		}
	}
}

// Fence returns once each earlier write to the catalog has been applied, or never will be.
func (s *Server) Fence(ctx context.Context) error {
	_, err := s.Commit(ctx, &catalog.Entry{})
	return err
}
