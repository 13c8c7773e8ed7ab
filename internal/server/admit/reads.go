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

// plainRate is how many reads of one path a second are never held back, for each of up to plainCores. They take about a twentieth
// of the cores, and refusing one costs over half as much as answering it. It would be sent again, and keep the server busy for good.
const plainRate, plainCores = 250, 16

// laneOf returns a read's lane, and whether it is part of so little use that it need not wait there.
func (d *Door) laneOf(req connect.AnyRequest) (l *lane, light bool) {
	now, shards := time.Now(), len(d.importing.All())
	switch req.Spec().Procedure {
	case api.ChangewatchGetRouteProcedure, api.ChangewatchGetHistoryProcedure, api.ChangewatchDiffRoutesProcedure,
		api.ChangewatchExplainPathProcedure, api.ChangewatchListExclusionsProcedure, api.ChangewatchListWindowsProcedure:
		return d.short, d.plain.AllowN(now, 1)
	// These tell an operator what is wrong with the cluster, and what has newly gone wrong in the network.
	case api.ChangewatchGetStatusProcedure, api.ChangewatchListAlertsProcedure, api.ChangewatchGetMembershipProcedure:
		return d.short, d.short.light.AllowN(now, shards)
	case api.ChangewatchGetEventProcedure:
		if r := req.Any().(*api.GetEventRequest); r.GetTop() == 0 && r.GetFilter() == nil && !r.GetEffect() && !r.GetWatched() {
			return d.short, d.plain.AllowN(now, 1+shards/8)
		}
	}
	return d.long, d.long.light.AllowN(now, shards)
}

// WrapUnary implements connect.Interceptor. It admits the reads of the public API.
func (d *Door) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if spec := req.Spec(); spec.IdempotencyLevel == connect.IdempotencyNoSideEffects {
			l, light := d.laneOf(req)
			s := &seat{lane: l, method: spec.Procedure, light: light, patience: readQueueFor}
			if err := s.take(ctx, false); err != nil {
				return nil, err
			}
			defer s.giveUp(true)
			ctx = context.WithValue(ctx, seatKey{}, s)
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
