// Package promise checks a run of a real cluster against promises 1, 2 and 5, and looks for repeated orders.
//
// It works from what probers and readers sent and got back, and from the network's own log. It does not trust
// the cluster's clock: what came before what is judged by the clock of the machine that made the record.
package promise

import (
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Wall is a moment on the recording machine's clock, in nanoseconds since 1970.
type Wall int64

// WallOf converts t.
func WallOf(t time.Time) Wall { return Wall(t.UnixNano()) }

// Add returns w+d.
func (w Wall) Add(d time.Duration) Wall { return w + Wall(d) }

// Sub returns w-v.
func (w Wall) Sub(v Wall) time.Duration { return time.Duration(w - v) }

// String gives the time of day, as the servers' logs do.
func (w Wall) String() string { return time.Unix(0, int64(w)).UTC().Format("15:04:05.000") }

// Span is a stretch of time.
type Span struct{ From, To Wall }

// Read is one answer about a path, and when it was asked for and received.
type Read struct {
	Span
	// Measured is the time of the route served, and Checked when a probe last agreed with it.
	Measured, Checked route.Time
	// Current says that it was served as current. AsOf and Heard are what the answer said.
	Current     bool
	AsOf, Heard route.Time
	// History holds the times of the rows if the answer was a history, and Measured is then unset.
	History []route.Time
}

// observation is one acknowledged result. Its span runs from its order's start, where that is known, to its ack.
type observation struct {
	Span
	at route.Time
	// answered says that some probe drew a reply. trace is nil for a single check.
	answered bool
	trace    *route.Trace
}

type path struct {
	acked []observation
	reads []Read
}

// Witness is the record of one vantage point. It is safe for concurrent use.
type Witness struct {
	follows func(route.Addr) bool

	mu       sync.Mutex
	paths    map[route.Addr]*path
	orders   roaring64.Bitmap
	started  map[probe.OrderID]Wall
	reissued []run
	traces   traces
	silences []Span
	// clock shows how far the cluster's clock is known to have got at each moment.
	clock []reading
}

type reading struct {
	by Wall
	at route.Time
}

// NewWitness records the observations of the destinations that follows picks, and every order, trace and read.
func NewWitness(follows func(dest route.Addr) bool) *Witness {
	return &Witness{follows: follows, paths: map[route.Addr]*path{}, started: map[probe.OrderID]Wall{}, traces: traces{}}
}

func (w *Witness) path(dest route.Addr) *path {
	if w.paths[dest] == nil {
		w.paths[dest] = &path{}
	}
	return w.paths[dest]
}

// Started records that a prober was about to send an order's first packet.
func (w *Witness) Started(o probe.Order, when Wall) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.orders.CheckedAdd(uint64(o.ID)) {
		w.reissued = append(w.reissued, runOf(o, when))
		return
	}
	if w.traces.start(o, when); w.follows(o.Dest) {
		w.started[o.ID] = when
	}
}

// Acked records that a prober was told that results are saved.
func (w *Witness) Acked(results []probe.Result, when Wall) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var latest route.Time
	for _, r := range results {
		latest = max(latest, r.At)
		if w.traces.end(r, when); !w.follows(r.Dest) {
			continue
		}
		o := observation{Span: Span{w.started[r.Order], when}, at: r.At, answered: r.Hop.Answers()}
		if t := r.Trace; t != nil {
			o.answered, o.trace = drewReply(t), &route.Trace{Route: t.Route, Mixed: t.Mixed}
		}
		delete(w.started, r.Order)
		p := w.path(r.Dest)
		p.acked = append(p.acked, o)
	}
	w.clock = append(w.clock, reading{when, latest})
}

// drewReply reports whether a trace measured anything. Silence that was put to the test counts.
func drewReply(t *route.Trace) bool {
	measured := 0
	for i, hop := range t.Route.Hops {
		if hop.Answers() && (len(t.Details) == 0 || !t.Details[i].Carried) {
			measured++
		}
	}
	return measured > 0 || t.Route.Stop == route.Dark
}

// Read records an answer.
func (w *Witness) Read(dest route.Addr, r Read) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.path(dest)
	p.reads = append(p.reads, r)
}

// Silent records a span in which nothing that the vantage point's probers made can have reached a server.
func (w *Witness) Silent(s Span) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silences = append(w.silences, s)
}
