package routeset

import (
	"sync/atomic"

	"changewatch.dev/changewatch/internal/route"
)

// Source says where a route came from.
type Source uint8

// The values are stored; add new ones at the end.
const (
	// Probed routes were measured by the vantage point's own prober.
	Probed Source = iota
	// ImportedOwnFlow routes were imported, and measured on the flow that the prober uses.
	ImportedOwnFlow
	// ImportedOtherFlow routes were imported, and may differ from the prober's by load balancing alone.
	ImportedOtherFlow
)

// ImportSource returns the source of an imported route.
func ImportSource(ownFlow bool) Source {
	if ownFlow {
		return ImportedOwnFlow
	}
	return ImportedOtherFlow
}

const timeBits = 44

// MaxTime is the latest time that can be stored, in the year 2527.
const MaxTime route.Time = 1<<timeBits - 1

// stamp packs a path's two times and its source into 12 bytes. The zero stamp means that it has no route.
type stamp struct{ measuredLow, checkedLow, high uint32 }

const (
	highBits = timeBits - 32
	highMask = 1<<highBits - 1
)

func newStamp(measured, checked route.Time, source Source) stamp {
	high := uint32(measured>>32) | uint32(checked>>32)<<highBits | uint32(source)<<(2*highBits)
	return stamp{uint32(measured), uint32(checked), high}
}

func (s stamp) measured() route.Time {
	return route.Time(s.high&highMask)<<32 | route.Time(s.measuredLow)
}

func (s stamp) checked() route.Time {
	return route.Time(s.high>>highBits&highMask)<<32 | route.Time(s.checkedLow)
}

func (s stamp) source() Source { return Source(s.high >> (2 * highBits)) }

// loan is the stamps as a checkpoint captured them. Until it has read them, a page is copied before it is changed.
// Copying them all at the capture would hold up a shard for tens of milliseconds.
type loan struct {
	stamps paged[stamp]
	over   atomic.Bool
}

func (s *Set) setStamp(d Dest, st stamp) {
	if s.lent != nil && s.lent.over.Load() {
		s.lent = nil
	}
	if i := int(d / pageSize); s.lent != nil && i < len(s.lent.stamps) && s.stamps[i] != nil && s.stamps[i] == s.lent.stamps[i] {
		s.stamps[i] = new(*s.stamps[i])
	}
	s.stamps.set(d, st)
}
