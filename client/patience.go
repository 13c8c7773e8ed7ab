package client

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/link"
)

// A read that has had no answer for this long is sent to the next server as well.
const (
	quickPatience = 40 * time.Millisecond
	slowPatience  = 500 * time.Millisecond
	// busyPatience is for one that has been refused. It outlasts the second for which a busy server queues it.
	busyPatience = 1500 * time.Millisecond
)

// read is what the pool needs to know of a call that changes nothing.
type read struct {
	patience time.Duration
	// vantagePoint is set if it is about one path.
	vantagePoint string
}

type readKey struct{}

func readOf(ctx context.Context) read {
	r, _ := ctx.Value(readKey{}).(read)
	return r
}

// markReads tells the pool which calls are reads, and how long each should take.
var markReads = connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if req.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects {
			ctx = context.WithValue(ctx, readKey{}, read{patience(req.Any()), link.VantagePointOf(req.Any())})
		}
		return next(ctx, req)
	}
})

func patience(request any) time.Duration {
	quick := false
	switch r := request.(type) {
	case *api.GetRouteRequest, *api.GetHistoryRequest, *api.DiffRoutesRequest:
		quick = true
	case *api.GetEventRequest:
		quick = r.GetTop() == 0
	case *api.ListPathsRequest:
		quick = r.GetPageSize() <= 1000 && r.GetAt() == nil && r.GetZonesOf() == nil && r.GetFilter() == nil && len(r.GetOnly()) == 0
	}
	if quick {
		return quickPatience
	}
	return slowPatience
}

// allowance limits early second requests to a burst, and then to one read in ten. When every server is slow they
// gain nothing, and without a limit they would triple the load.
type allowance struct {
	mu   sync.Mutex
	debt int // in reads
}

const (
	hedgeCost  = 10
	hedgeBurst = 100
)

func (a *allowance) earn() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.debt = max(a.debt-1, 0)
}

// suspend allows none for the next hedgeBurst reads.
func (a *allowance) suspend() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.debt = hedgeBurst*hedgeCost + hedgeBurst
}

func (a *allowance) spend() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.debt >= hedgeBurst*hedgeCost {
		return false
	}
	a.debt += hedgeCost
	return true
}
