package routeset

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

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
	// ImportedInPart routes are like ImportedOwnFlow ones, but their trace had only carried some hops over.
	ImportedInPart
)

// Compare puts first the source that counts where several have one trace: the prober's, and then the one that says most of it.
func (s Source) Compare(o Source) int {
	rank := [...]int{ImportedInPart: 1, ImportedOwnFlow: 2, ImportedOtherFlow: 3}
	return rank[s] - rank[o]
}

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

// stamp packs a path's two times, its source and its depth into 12 bytes. With no time of measurement it has no route.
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

func (s stamp) source() Source { return Source(s.high >> (2 * highBits) & 3) }

// OwnDepth is the greatest depth.
const OwnDepth = 1<<(32-depthShift) - 1

const depthShift = 2*highBits + 2

func (s stamp) depth() int { return int(s.high >> depthShift) }

func (s stamp) withDepth(depth int) stamp {
	s.high = s.high&(1<<depthShift-1) | uint32(depth)<<depthShift
	return s
}

// loan is the stamps as a checkpoint captured them. Until it has read them, a page is copied for it before it changes.
// Copying them all at the capture would hold up a shard for tens of milliseconds.
type loan struct {
	mu     sync.Mutex
	stamps paged[stamp]
	loose  map[Dest]stamp
	// kept holds those copies. It is nil once the loan is over.
	kept map[int]*[pageSize]stamp
}

func (s *Set) lend() *loan {
	p := s.stamps.paged
	p.places = slices.Clone(p.places)
	s.lent = &loan{stamps: p, loose: maps.Clone(s.stamps.loose), kept: map[int]*[pageSize]stamp{}}
	return s.lent
}

// keep saves the page of d from a change, and reports whether the loan goes on.
func (l *loan) keep(d Dest) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := int(d / pageSize); l.kept != nil && l.kept[i] == nil && l.stamps.page(i) != nil {
		l.kept[i] = new(*l.stamps.page(i))
	}
	return l.kept != nil
}

func (l *loan) read(dests *roaring.Bitmap, buf []stamp) []stamp {
	stamps := slices.Grow(buf[:0], int(dests.GetCardinality()))
	l.mu.Lock()
	defer l.mu.Unlock()
	var page *[pageSize]stamp
	at := -1
	for d := range Dests(dests) {
		if i := int(d / pageSize); i != at {
			at, page = i, cmp.Or(l.kept[i], l.stamps.page(i))
		}
		if page == nil {
			stamps = append(stamps, l.loose[d])
		} else {
			stamps = append(stamps, page[d%pageSize])
		}
	}
	return stamps
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stamps, l.loose, l.kept = paged[stamp]{}, nil, nil
}

func (s *Set) setStamp(d Dest, st stamp) {
	if s.lent != nil && !s.lent.keep(d) {
		s.lent = nil
	}
	s.stamps.set(d, st)
}
