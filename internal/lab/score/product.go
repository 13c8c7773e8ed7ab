// Package score judges a run. It learns the product's answers only as a client would, through Product,
// and the truth only from the simulator.
//
// While the run lasts, a Scorer only records what it is told, as differences from the previous poll.
// At the end it credits each reported event to its cause and replays the record against the truth.
package score

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// Path names a path by the simulator's numbers for its vantage point and destination.
// Every bitmap in this package holds destination numbers of one vantage point.
type Path struct {
	VP   int
	Dest uint32
}

// Product is what a client can ask. Its methods, News apart, are called from many goroutines.
type Product interface {
	// News returns the events and accounts that changed since the last call.
	// Beside an error it returns what it did learn, and leaves the rest for the next call.
	News(ctx context.Context) ([]Event, []Account, error)
	// Ledger returns the whole account of an event's round, or the zero Ledger if that is not served.
	Ledger(ctx context.Context, id event.ID, round int) (Ledger, error)
	// Routes returns the routes that a round serves for each of the paths, in order.
	Routes(ctx context.Context, id event.ID, round int, paths []Path) ([]Routes, error)
	// Current returns the latest route of each of the paths, in order.
	Current(ctx context.Context, paths []Path) ([]Standing, error)
	// History returns the changes of a vantage point's paths since a time, each path's oldest first.
	History(ctx context.Context, vp int, since route.Time) ([]Change, error)
	// Through returns, for each hop, the paths of a vantage point whose current route crosses it.
	Through(ctx context.Context, vp int, hops []route.Addr) ([]*roaring.Bitmap, error)
	// Accounted returns how many paths of a vantage point the account of one change shows as verified or deferred.
	Accounted(ctx context.Context, changed Path, at route.Time, vp int) (int, error)
}

// Event is what a client is told about one event.
type Event struct {
	ID       event.ID
	Round    int
	Status   event.Status
	Began    route.Time
	Suspects []route.Addr
	Cause    event.Cause
	// RepairUnseen says that its undo claims only that its paths have gone home.
	RepairUnseen bool
}

// States holds the paths of one vantage point by state. An absent state has none.
type States map[ledger.State]*roaring.Bitmap

// Account is one vantage point's part of an event's round.
type Account struct {
	Event event.ID
	Round int
	VP    int
	// Paths needs to hold only Changed, InferredChanged and Unchanged.
	Paths States
}

// Ledger is the whole account of an event's round.
type Ledger struct {
	Round int
	// Leads are the hops whose paths the ledger claims to cover.
	Leads []route.Addr
	// Paths is indexed by vantage point.
	Paths map[int]States
	// Overdue counts the paths that are pending past their deadline.
	Overdue int
	// Partial says that the product itself gives it as not yet up to date in some shard.
	Partial bool
	// Missing is the product's estimate of the affected paths that it has not found.
	Missing int
	// Claimed is the recall that the product vouches for, or 0 if it cannot tell.
	Claimed float64
}

// Routes is what an event says that a path changed from and to. A route that is not served is nil.
type Routes struct{ Old, New *Served }

// Served is a route of an event's path.
type Served struct {
	route.Route
	Predicted bool
	// Choices holds, by TTL, the hops that a predicted route gives as equal in cost to its own.
	Choices map[int][]route.Addr
}

// Standing is a path's latest route, which is nil if it has none, and whether that is served as current.
type Standing struct {
	Route             *route.Route
	Current           bool
	Measured, Checked route.Time
	// Choices is as in Served.
	Choices map[int][]route.Addr
}

// Change is one step in a path's history. Old is empty for its first route.
type Change struct {
	Dest     uint32
	At       route.Time
	Old, New route.Route
	// Decided says that the product has ruled on the change's zones, and Event is where it put them, if anywhere.
	Decided bool
	Event   event.ID
	// Detail says that the product served the step as no change: with no zones and no fate.
	Detail bool
}

// of returns the paths in a state, never nil.
func (s States) of(state ledger.State) *roaring.Bitmap {
	if paths := s[state]; paths != nil {
		return paths
	}
	return none
}

func (s States) reported() *roaring.Bitmap {
	return roaring.Or(s.of(ledger.Changed), s.of(ledger.InferredChanged))
}

// none is the empty set. Nothing may modify it.
var none = roaring.New()
