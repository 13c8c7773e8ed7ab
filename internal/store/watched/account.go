package watched

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// Record is all that is recorded of a vantage point at a time. It stays valid when its shard is no longer held.
type Record struct {
	Stops Stops
	Paths *Paths
	Now   route.Time
	// Dests has the paths' addresses, by their numbers.
	Dests []route.Addr
}

// Loss is a gap within a span of time, and how many of some paths it concerns.
type Loss struct {
	From, To route.Time
	Reason   Reason
	InPart   bool
	Paths    uint64
	// Stop says that the whole vantage point was not watching.
	Stop bool
	// Began is set for an IP version's loss. It reaches back across the prober's own absences.
	Began route.Time `cbor:",omitempty"`
}

// Losses returns the gaps of some paths between two times. Of those that have never had a route, it takes the excluded to have always been so.
func (r Record) Losses(from, to route.Time, paths, excluded *roaring.Bitmap) (losses []Loss) {
	add := func(g Gap, paths uint64) {
		if g = g.within(from, to); g.length() > 0 && paths > 0 {
			losses = append(losses, Loss{From: g.From, To: g.To, Reason: g.Reason, InPart: g.InPart, Paths: paths, Stop: g.Paths == nil})
		}
	}
	stops := r.Stops.upTo(r.Now)
	var recorded route.Time
	for _, g := range stops {
		if g.Reason == BeforeHistory || g.Reason == Unrecorded {
			recorded = g.To
		}
	}
	for _, g := range r.Paths.Gaps {
		add(g.within(recorded, forever), g.Paths.AndCardinality(paths))
	}
	never := roaring.AndNot(paths, r.Paths.known())
	barred := never.AndCardinality(excluded)
	add(Gap{From: recorded, To: forever, Reason: Excluded, Paths: never}, barred)
	add(Gap{From: recorded, To: forever, Reason: Undiscovered, Paths: never}, never.GetCardinality()-barred)
	for i, side := range r.Stops.Sides {
		var count uint64
		for d := range roaring.Values(paths) {
			if sideOf(r.Dests[d]) == i {
				count++
			}
		}
		for g, began := range r.sideGaps(side) {
			n := len(losses)
			g.Paths = paths
			if add(g, count); len(losses) > n {
				losses[n].Began = began
			}
		}
	}
	for _, g := range stops {
		add(g, paths.GetCardinality())
	}
	return losses
}

// Lost returns the most milliseconds that the losses of one vantage point's paths add up to, over all those paths.
func Lost(losses []Loss) (sum float64) {
	for _, l := range losses {
		length := l.To - l.From
		for _, other := range losses {
			if other.Stop && !l.Stop {
				length -= max(min(l.To, other.To)-max(l.From, other.From), 0)
			}
		}
		sum += float64(length) * float64(l.Paths)
	}
	return sum
}
