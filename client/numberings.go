package client

import (
	"context"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

// alike has a numbering that many shards share sent once, and hands it on as if it had been sent for each.
type alike struct{}

func (alike) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if req.Spec().Procedure != api.ChangewatchGetMembershipProcedure {
			return next(ctx, req)
		}
		req.Header().Set(api.AlikeHeader, "1")
		res, err := next(ctx, req)
		if err == nil {
			res.Any().(*api.MembershipUpdate).FillNumberings()
		}
		return res, err
	}
}

func (alike) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		conn := next(ctx, spec)
		if spec.Procedure != api.ChangewatchFollowMembershipProcedure {
			return conn
		}
		conn.RequestHeader().Set(api.AlikeHeader, "1")
		return filling{conn}
	}
}

func (alike) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

type filling struct{ connect.StreamingClientConn }

func (f filling) Receive(msg any) error {
	err := f.StreamingClientConn.Receive(msg)
	if update, ok := msg.(*api.MembershipUpdate); ok && err == nil {
		update.FillNumberings()
	}
	return err
}
