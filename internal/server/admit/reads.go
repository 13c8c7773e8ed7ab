package admit

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

const (
	readQueueFor = time.Second
	// widest is as good as no limit: the server takes no more calls than that at once.
	widest = 2048
	// messageRest is the longest that each message of an export or a backup is held back.
	messageRest = 100 * time.Millisecond
)

// WrapUnary implements connect.Interceptor. It admits the reads of the public API.
func (d *Door) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if spec := req.Spec(); spec.IdempotencyLevel == connect.IdempotencyNoSideEffects {
			if l, light := d.laneOf(req); !light {
				s := &seat{lane: l, method: spec.Procedure, patience: readQueueFor}
				if err := s.take(ctx, false); err != nil {
					return nil, err
				}
				defer s.giveUp(true)
				ctx = context.WithValue(ctx, seatKey{}, s)
			}
		}
		return next(ctx, req)
	}
}

func tooBusy(what string, waited time.Duration) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("this server is busy, and probing comes first: the %s had no turn within %v", what, waited))
}

// WrapStreamingClient implements connect.Interceptor.
func (*Door) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler implements connect.Interceptor. It slows exports and backups, and never the streams that follow events.
func (d *Door) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if method := conn.Spec().Procedure; method == api.ChangewatchStreamPathsProcedure || method == api.ChangewatchBackupProcedure {
			conn = yielding{conn, d}
		}
		return next(ctx, conn)
	}
}

type yielding struct {
	connect.StreamingHandlerConn
	door *Door
}

func (y yielding) Send(msg any) error {
	y.door.giveWay(messageRest)
	return y.StreamingHandlerConn.Send(msg)
}
