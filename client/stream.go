package client

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

const (
	// giveUpAfter is how long an iterator goes on reconnecting without getting a message.
	giveUpAfter = 30 * time.Second
)

// manner is how patient an iterator is.
type manner struct {
	// silence is how long its stream may send nothing before it is opened anew.
	silence time.Duration
	// queueFor is how long it waits for a place at a busy server.
	queueFor time.Duration
}

var (
	listing = manner{4 * time.Second, busyFor}
	// A follower is sent something twice a second, and must soon hear that it is not current.
	following = manner{2 * time.Second, giveUpAfter}
)

var errStalled = connect.NewError(connect.CodeUnavailable, errors.New("the stream stalled"))

// Paths yields every page of a listing. Each route has its hops filled in.
func (c *Client) Paths(ctx context.Context, req *api.ListPathsRequest) iter.Seq2[*api.ListPathsResponse, error] {
	req = proto.CloneOf(req)
	req.Compact = true
	return resume(ctx, c.StreamPaths, req, listing, func(page *api.ListPathsResponse) bool {
		page.Expand()
		req.PageToken = page.GetNextPageToken()
		return req.GetPageToken() != ""
	})
}

// Membership yields updates for Members.Apply until ctx ends.
func (c *Client) Membership(ctx context.Context, req *api.MembershipRequest) iter.Seq2[*api.MembershipUpdate, error] {
	req = proto.CloneOf(req)
	return resume(ctx, c.FollowMembership, req, following, func(u *api.MembershipUpdate) bool {
		req.Cursor = u.GetCursor()
		return true
	})
}

// Watch yields the changes to events until ctx ends.
func (c *Client) Watch(ctx context.Context, req *api.WatchEventsRequest) iter.Seq2[*api.WatchEventsResponse, error] {
	req = proto.CloneOf(req)
	return resume(ctx, c.WatchEvents, req, following, func(res *api.WatchEventsResponse) bool {
		req.Cursor = res.GetCursor()
		return true
	})
}

// Changes yields every page of the changes that req asks for.
func (c *Client) Changes(ctx context.Context, req *api.ListChangesRequest) iter.Seq2[*api.ListChangesResponse, error] {
	return func(yield func(*api.ListChangesResponse, error) bool) {
		for req := proto.CloneOf(req); ; {
			page, err := c.ListChanges(ctx, req)
			if req.PageToken = page.GetNextPageToken(); !yield(page, err) || req.GetPageToken() == "" {
				return
			}
		}
	}
}

type dated[T any] interface {
	*T
	GetAsOf() *timestamppb.Timestamp
}

type opener[Req, Res any] func(context.Context, *Req) (*connect.ServerStreamForClient[Res], error)

// resume yields a stream's messages, and opens it again whenever it breaks. For each message, advance moves
// req past it, and reports whether more are to come. An error is the last thing yielded.
func resume[Req, Res any, P dated[Res]](ctx context.Context, open opener[Req, Res], req *Req, m manner, advance func(*Res) bool) iter.Seq2[*Res, error] {
	return func(yield func(*Res, error) bool) {
		heard, started, busy := time.Now(), false, backoff{}
		var found atomic.Bool
		ctx := context.WithValue(ctx, foundKey{}, &found)
		for {
			err := receive[Req, Res, P](busy.steer(ctx), open, req, m.silence, func(msg *Res) bool {
				more := advance(msg)
				more = yield(msg, nil) && more
				heard, started, busy = time.Now(), true, backoff{}
				return more
			})
			if err == nil {
				return
			}
			if connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeResourceExhausted && busy.wait(ctx, m.queueFor) {
				heard = time.Now()
				continue
			}
			// A caller that has had nothing yet is told at once that no server is ready.
			if !started && !found.Load() || ctx.Err() != nil || !passing(err) || time.Since(heard) > giveUpAfter {
				yield(nil, err)
				return
			}
			time.Sleep(retryPause)
		}
	}
}

// passing reports whether a stream that ended with err may be worth opening again.
// A connection that breaks in the middle of a message shows under several codes, but never as the server's own word.
func passing(err error) bool {
	return !connect.IsWireError(err) || connect.CodeOf(err) == connect.CodeUnavailable
}

// receive hands one stream's messages to take. It returns nil only once take has returned false.
func receive[Req, Res any, P dated[Res]](ctx context.Context, open opener[Req, Res], req *Req, silence time.Duration, take func(*Res) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened := time.Now()
	watchdog := time.AfterFunc(MaxAge, cancel)
	defer watchdog.Stop()
	stream, err := open(ctx, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel() // before Close, which would otherwise wait to drain the stream
	var first time.Time
	for stream.Receive() {
		watchdog.Stop()
		asOf := P(stream.Msg()).GetAsOf().AsTime()
		if first.IsZero() {
			first = asOf
		}
		// The first message was read after the stream was opened, which bounds the age of the later ones
		// without comparing clocks. They grow old in buffers when the caller is slow.
		if time.Since(opened)-asOf.Sub(first) > MaxAge {
			return errStalled
		}
		if !take(stream.Msg()) {
			return nil
		}
		watchdog.Reset(silence)
	}
	if err := stream.Err(); err != nil && ctx.Err() == nil {
		return err
	}
	return errStalled
}
