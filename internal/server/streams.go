package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/limit"
	"changewatch.dev/changewatch/internal/server/room"
)

// followEvery is how often a live stream looks for news.
const followEvery = 500 * time.Millisecond

// FollowMembership sends an event's changes of membership as they come.
func (s *Server) FollowMembership(ctx context.Context, req *api.MembershipRequest, out *connect.ServerStream[api.MembershipUpdate]) error {
	return follow(ctx, out, func() (*api.MembershipUpdate, bool, error) {
		update, err := s.GetMembership(ctx, req)
		req.Cursor = update.GetCursor()
		return update, update.GetMore(), err
	})
}

// WatchEvents sends events as they open, grow and close.
func (s *Server) WatchEvents(ctx context.Context, req *api.WatchEventsRequest, out *connect.ServerStream[api.WatchEventsResponse]) error {
	return follow(ctx, out, func() (*api.WatchEventsResponse, bool, error) {
		news, err := s.EventNews(ctx, req)
		req.Cursor = news.GetCursor()
		return news, false, err
	})
}

// follow sends what next returns until the client leaves, pausing unless it says that there is more.
func follow[T any](ctx context.Context, out *connect.ServerStream[T], next func() (_ *T, more bool, _ error)) error {
	for {
		var more bool
		err := room.Follow(ctx, func() (msg *T, err error) {
			msg, more, err = next()
			return msg, err
		}, out.Send)
		if err == nil && !more {
			select {
			case <-ctx.Done():
				if err = ctx.Err(); errors.Is(err, context.Canceled) { // and not the caller's own deadline
					err = errStopping
				}
			case <-time.After(followEvery):
			}
		}
		if errors.Is(context.Cause(ctx), limit.ErrDisplaced) {
			return limit.ErrDisplaced
		}
		if err != nil {
			return err
		}
	}
}
