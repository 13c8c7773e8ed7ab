package gate

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/auth"
)

// Interceptor looks at a call's token again, since it may be revoked after the headers came.
// A read brings the local catalog up to date, so for reads that is enough if it is looked at before each answer goes out.
// Other calls ask the cluster: once the body is there, before each write is proposed, and before each message of a stream.
func (g *Gate) Interceptor() connect.Interceptor { return recheck{g} }

type recheck struct{ *Gate }

// still returns why the caller's token is no longer good, or nil.
func (g *Gate) still(ctx context.Context, confirm bool) error {
	c := callerOf(ctx).token
	if c == (auth.Claims{}) {
		return nil
	}
	if err := g.notKnownBad(c); err != nil || !confirm || c.Name == auth.KeyHolder {
		return err
	}
	return g.onRecord(ctx, c, forWrites)
}

func reads(spec connect.Spec) bool { return spec.IdempotencyLevel == connect.IdempotencyNoSideEffects }

func (r recheck) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if !reads(req.Spec()) {
			if err := r.still(ctx, true); err != nil {
				return nil, err
			}
			if req.Spec().Procedure != api.ChangewatchTraceProcedure { // which answers with what it read afterwards
				return next(ctx, req)
			}
		}
		res, err := next(ctx, req)
		if refusal := r.still(ctx, false); refusal != nil {
			return nil, refusal
		}
		return res, err
	}
}

func (r recheck) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, checkedStream{conn, func() error { return r.still(ctx, !reads(conn.Spec())) }})
		if err != nil {
			return cmp.Or(r.still(ctx, false), err)
		}
		return nil
	}
}

func (recheck) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type checkedStream struct {
	connect.StreamingHandlerConn
	check func() error
}

func (s checkedStream) Send(msg any) error {
	if err := s.check(); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(msg)
}
