package server

import (
	"context"
	"errors"
	"syscall"

	"connectrpc.com/connect"
)

// retryable makes "unavailable" of a call whose work was cancelled by someone other than its caller, as when a peer
// stops or a term ends. A client takes "canceled" for final, and would try no other server.
type retryable struct{}

func (retryable) blame(ctx context.Context, err error) error {
	if ctx.Err() == nil && seemsCanceled(err) {
		return unavailable("a server that had a part in the call has stopped, or no longer leads")
	}
	return err
}

// seemsCanceled allows for Connect, which takes any broken connection in an error without a code for the caller's.
func seemsCanceled(err error) bool {
	code := connect.CodeOf(err)
	broken := errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	return errors.Is(err, context.Canceled) || code == connect.CodeCanceled || code == connect.CodeUnknown && broken
}

func (r retryable) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		return res, r.blame(ctx, err)
	}
}

func (r retryable) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return r.blame(ctx, next(ctx, conn))
	}
}

func (retryable) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
