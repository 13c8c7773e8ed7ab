// Package limit bounds the number, pace and size of the requests that a server takes in, before any is decoded.
package limit

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"changewatch.dev/changewatch/api"
)

// The limits of one server. docs/api.md states them.
const (
	maxCalls   = 2048
	maxStreams = 128
	maxBulk    = 16
	// callsPerCore a second keep a flood to a small part of each core. Go's scheduler has no priorities,
	// so once every core is busy with queries, a prober's call queues behind them at every step.
	callsPerCore = 2000
	callBurst    = 64

	// MaxRequest is the bytes of a call, and MaxBulkRequest those of an upload.
	MaxRequest     = 1 << 20
	MaxBulkRequest = 64 << 20
	// requestsInHand is the bytes of calls, or of streams, that may be in hand. Uploads have room for one of the largest.
	requestsInHand = 8 * MaxRequest
	// brakesInHand is the bytes of pauses and exclusions that may have arrived.
	brakesInHand = 4 * MaxBulkRequest

	// StallTimeout is how long a client may take to send its request, or to accept one message.
	StallTimeout = 30 * time.Second
	// handOver is how long a stream waits for the slot of one that was ended for it.
	handOver = 5 * time.Second
)

// class is a kind of request with a limit of its own, so that a flood of one kind cannot crowd out another.
type class struct {
	name     string
	slots    chan struct{}
	maxBytes int64
	intake   intake
	watchers watchers
	// arrivals holds requests until they are whole, so that a slow one takes no room in the intake.
	arrivals *arrivals
	// decoded, if set, admits requests by their weight too.
	decoded *intake
}

func newClass(name string, slots int, maxBytes int64) *class {
	return &class{name: name, slots: make(chan struct{}, slots), maxBytes: maxBytes, intake: newIntake(max(maxBytes, requestsInHand)), arrivals: newArrivals(requestsInHand)}
}

// enter takes a slot, if one is free or a late sender or a watcher gives way.
func (c *class) enter() bool {
	select {
	case c.slots <- struct{}{}:
		return true
	default:
	}
	if !c.arrivals.dropLate(func(b *arrival) bool { return b.class == c }) && !c.watchers.displace() {
		return false
	}
	select {
	case c.slots <- struct{}{}:
		return true
	case <-time.After(handOver):
		return false
	}
}

// Limits are those of one server.
type Limits struct {
	calls   *class
	pace    *rate.Limiter
	classes map[string]*class
}

// New returns limits with nothing in hand.
func New() Limits {
	calls := newClass("calls", maxCalls, MaxRequest)
	streams := newClass("streams", maxStreams, MaxRequest)
	bulk := newClass("uploads", maxBulk, MaxBulkRequest)
	bulk.arrivals, bulk.decoded = newArrivals(maxBulk*MaxRequest), new(newIntake(maxWeight))
	syncs := newClass("syncs", 1, MaxBulkRequest)
	syncs.arrivals, syncs.decoded = bulk.arrivals, bulk.decoded
	// Stopping probes must work however busy the server is.
	brakes := newClass("changes to pauses and exclusions", maxCalls, MaxBulkRequest)
	brakes.arrivals, brakes.decoded = newArrivals(brakesInHand-MaxBulkRequest), new(newIntake(brakesWeight))
	pace := rate.NewLimiter(rate.Limit(callsPerCore*runtime.GOMAXPROCS(0)), callBurst)
	return Limits{calls: calls, pace: pace, classes: map[string]*class{
		api.ChangewatchStreamPathsProcedure:        streams,
		api.ChangewatchFollowMembershipProcedure:   streams,
		api.ChangewatchWatchEventsProcedure:        streams,
		api.ChangewatchBackupProcedure:             newClass("backups", 1, MaxRequest),
		api.ChangewatchImportProcedure:             bulk,
		api.ChangewatchUpdateDestinationsProcedure: bulk,
		api.ChangewatchSetInventoryProcedure:       bulk,
		api.ChangewatchSetTopologyProcedure:        bulk,
		api.ChangewatchSetNetworksProcedure:        bulk,
		api.ChangewatchSyncDestinationsProcedure:   syncs,
		api.ChangewatchSetOriginsProcedure:         bulk,
		api.ChangewatchUpdateExclusionsProcedure:   brakes,
		api.ChangewatchSetPausedProcedure:          brakes,
	}}
}

func (l Limits) classOf(procedure string) *class { return cmp.Or(l.classes[procedure], l.calls) }

// Option holds a compressed request to the same limit as any other.
func (l Limits) Option() connect.HandlerOption {
	return connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
		return []connect.HandlerOption{connect.WithReadMaxBytes(int(l.classOf(spec.Procedure).maxBytes))}
	})
}

// Guard refuses a request that is past a limit, before decoding its body.
func (l Limits) Guard(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refuse := func(code connect.Code, format string, args ...any) {
			_ = refusals.Write(w, r, connect.NewError(code, fmt.Errorf(format, args...))) // the caller has gone
		}
		c := l.classOf(r.URL.Path)
		if r.ContentLength > c.maxBytes {
			refuse(connect.CodeInvalidArgument, "the request has %d bytes, and the limit is %d", r.ContentLength, c.maxBytes)
			return
		}
		if !c.enter() {
			refuse(connect.CodeResourceExhausted, "this server is at its limit of %d %s at once", cap(c.slots), c.name)
			return
		}
		defer func() { <-c.slots }()
		// The wait is short, since only so many calls can be waiting.
		if c == l.calls && l.pace.Wait(r.Context()) != nil {
			refuse(connect.CodeUnavailable, "the call ended before its turn came, and was not carried out")
			return
		}
		impatient := &impatient{w, http.NewResponseController(w)}
		body := impatientBody{http.MaxBytesReader(w, r.Body, c.maxBytes), impatient.control}
		r.Body = body
		release, err := c.takeIn(r, body.cut)
		defer release()
		if err != nil {
			_ = refusals.Write(w, r, err) // the caller has gone
			return
		}
		if r.ProtoMajor == 1 && (r.URL.Path == api.ChangewatchWatchEventsProcedure || r.URL.Path == api.ChangewatchFollowMembershipProcedure) {
			ctx, leave := c.watchers.join(r.Context())
			defer leave()
			r = r.WithContext(ctx)
		}
		next.ServeHTTP(impatient, r)
	})
}

// impatient drops a client that has stopped reading, which would otherwise hold its slot for ever.
type impatient struct {
	http.ResponseWriter
	control *http.ResponseController
}

func (w *impatient) Write(p []byte) (int, error) {
	_ = w.control.SetWriteDeadline(time.Now().Add(StallTimeout)) // not every middleware's writer can
	return w.ResponseWriter.Write(p)
}

func (w *impatient) Flush() { _ = w.control.Flush() } // the next write fails too

// impatientBody does the same for a client that has stopped sending.
type impatientBody struct {
	io.ReadCloser
	control *http.ResponseController
}

func (b impatientBody) Read(p []byte) (int, error) {
	// A deadline is set only once it has passed: in HTTP/2, setting one wakes another goroutine.
	ended := make(chan struct{})
	stall := time.AfterFunc(StallTimeout, func() {
		defer close(ended)
		b.cut()
	})
	defer func() {
		if !stall.Stop() {
			<-ended // the controller must not outlive the request
		}
	}()
	return b.ReadCloser.Read(p)
}

func (b impatientBody) cut() { _ = b.control.SetReadDeadline(time.Unix(1, 0)) } // not every middleware's writer can

func invalid(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}

func unavailable(format string, args ...any) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf(format, args...))
}
