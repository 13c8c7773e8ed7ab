package room

import (
	"context"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

// Interceptor admits the calls of the public API. It must be the outermost that looks at answers.
type Interceptor struct{}

// WrapUnary implements connect.Interceptor.
func (Interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		n := needOf(req.Any())
		if n.bytes == 0 {
			return next(ctx, req)
		}
		c := claimOf(ctx)
		if err := c.enter(ctx, n); err != nil {
			return nil, err
		}
		res, err := next(ctx, req)
		if err == nil {
			err = c.fit(res.Any())
		}
		if err == nil && c.bytes > shortUpTo {
			err = c.awaitTurn(ctx)
		}
		return res, err
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (Interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler implements connect.Interceptor. It admits listings; live streams call Follow for each message.
func (Interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if conn.Spec().Procedure == api.ChangewatchStreamPathsProcedure {
			conn = listing{conn, ctx}
		}
		return next(ctx, conn)
	}
}

// listing is a stream of pages. It keeps the room for as many as it may have in hand.
type listing struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (l listing) Receive(msg any) error {
	if err := l.StreamingHandlerConn.Receive(msg); err != nil {
		return err
	}
	return claimOf(l.ctx).enter(l.ctx, need{long, pagesInHand * pageBytes(msg.(*api.ListPathsRequest), streamPage)})
}

func (l listing) Send(msg any) error {
	c := claimOf(l.ctx)
	if err := c.awaitTurn(l.ctx); err != nil {
		return err
	}
	defer c.endTurn()
	return l.StreamingHandlerConn.Send(msg)
}

// Ahead returns how many more pages, up to most, a listing may make ahead of its reader. They never fill
// more than half of the room for long answers.
func Ahead(ctx context.Context, most int) int {
	c, admitted := ctx.Value(claimKey{}).(*claim)
	if !admitted {
		return most
	}
	least := c.bytes
	for ; most > 0; most /= 2 {
		if want := least + int64(most)*least/pagesInHand; want <= c.space.size/2 && c.resize(want+c.space.size/2) {
			c.resize(want)
			break
		}
	}
	return most
}

// Follow makes and sends one message of a live stream, which holds no room between two.
func Follow[T any](ctx context.Context, next func() (*T, error), send func(*T) error) error {
	c := claimOf(ctx)
	if err := c.enter(ctx, need{live, updateBytes}); err != nil {
		return err
	}
	defer c.release()
	msg, err := next()
	if err == nil {
		err = c.fit(msg)
	}
	if err != nil {
		return err
	}
	return send(msg)
}
