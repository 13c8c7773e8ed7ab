// Package watched records when a vantage point's paths were not being watched.
//
// The record is bounded. When it is full, gaps are joined, so it may come to claim less watching than there was, and never more.
package watched

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
)

// UnheardAfter is how long a prober may be silent and still count as watching.
const UnheardAfter = 9 * time.Second

// Reason says why paths were not watched.
type Reason uint8

// The values are stored, and are those of the API's GapReason.
const (
	BeforeHistory Reason = iota + 1
	Unrecorded
	Paused
	Offline
	Blind
	Idle
	Undiscovered
	Excluded
	Removed
	CutOff
	// Watching is what a prober reports if none of those holds.
	Watching Reason = 23
)

// Gap is a time in which paths were not watched.
type Gap struct {
	From   route.Time `cbor:"1,keyasint,omitempty"`
	To     route.Time `cbor:"2,keyasint,omitempty"`
	Reason Reason     `cbor:"3,keyasint"`
	// InPart says that it stands for several gaps, and the watching between them.
	InPart bool `cbor:"4,keyasint,omitempty"`
	// Paths is nil for all of the vantage point's. It never changes.
	Paths *roaring.Bitmap `cbor:"5,keyasint,omitempty"`
}

// forever ends a gap that still lasts.
const forever route.Time = 1 << 50

func (g Gap) length() route.Time { return max(g.To-g.From, 0) }

func (g Gap) within(from, to route.Time) Gap {
	g.From, g.To = max(g.From, from), min(g.To, to)
	return g
}
