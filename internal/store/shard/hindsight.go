package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A closed round has its round trips from the history, and one of the topology or of format 1 its routes too.
// So it reads the history as that was when it closed: what is stored afterwards says so, and replaces no row from before.
// All this begins at the fourth cluster version.

// seal is when the latest round closed, other than a background one. A trace from before then bears its Version.
type seal struct {
	At      route.Time `cbor:"1,keyasint,omitempty"`
	Version uint64     `cbor:"2,keyasint,omitempty"`
}

// afterthought says of a row that it was stored after the closing at a version, though traced before.
type afterthought struct {
	sealed uint64
	// novel says that it became the path's route, so that later rows and the memory tell of it too.
	novel bool
}

// Closings holds the paths of the rounds that have closed in one span of repeatsSince, and when the last did. It is never modified.
type Closings struct {
	_     struct{} `cbor:",toarray"`
	At    route.Time
	Paths *roaring.Bitmap
}

// sealHistory is told of every round that closes. Background ones are so many that a trace which is imported twice would be kept twice.
func (a *applier) sealHistory(l *EventLedger) {
	if l.ClosedAs == event.Merged || !a.Follows(roster.FourthVersion) {
		return
	}
	if !l.background || l.unseen || l.format1 {
		a.seal = seal{At: a.now, Version: a.version}
	}
	for vp, acc := range l.Accounts() {
		paths := acc.In()
		if paths.IsEmpty() {
			continue
		}
		if vp.Closings != nil && spanOf(vp.Closings.At) == spanOf(a.now) {
			paths.Or(vp.Closings.Paths)
		}
		vp.Closings = &Closings{At: a.now, Paths: paths}
	}
}

// sealEarlierRounds is for those that closed before the fourth version. Nothing noted their paths, so they may have held any.
func (s *State) sealEarlierRounds() {
	s.seal = seal{At: s.now, Version: s.version}
	for _, vp := range s.vps {
		paths := vp.Routes.Tracked().Clone()
		paths.RunOptimize()
		vp.Closings = &Closings{At: s.now, Paths: paths}
	}
}

func spanOf(t route.Time) route.Time { return route.TimeOf(t.Std().Truncate(event.SettleAfter)) }

// sparedUntil returns a time from before which a repeat replaces no other, since a closed round may have its round trips from that.
func (c *Closings) sparedUntil(d routeset.Dest, traced route.Time) route.Time {
	if c == nil || traced > c.At && !c.Paths.Contains(uint32(d)) {
		return 0
	}
	return min(traced, c.At+1)
}

// afterthoughtOf is asked once the path's route in memory is up to date.
func (s *State) afterthoughtOf(vp *VantagePoint, d routeset.Dest, r *row) afterthought {
	if r.At > s.seal.At || r.kind == droppedRow {
		return afterthought{}
	}
	removed := vp.past.dropped.of[d] // that route may only have been imported again
	return afterthought{s.seal.Version, r.novel && (r.At != removed.at || weigh(r.Route) != removed.weight)}
}

func (x afterthought) packed() uint64 { return x.sealed<<1 | bitIf(x.novel, 1) }

func unpackAfterthought(n uint64) afterthought { return afterthought{n >> 1, n&1 != 0} }

// asOf limits a reading to what was stored when a round closed, if it has.
func (how reading) asOf(l *EventLedger) reading {
	if l.Closed {
		how.closed, how.onlyTraced = l.Version, false // the route in memory may have come since
	}
	return how
}

// asOf drops what was stored after the closing at a version, though traced before. With zero it drops nothing.
func (t timeline) asOf(closed uint64) timeline {
	later := func(p point) bool { return closed != 0 && p.sealed >= closed }
	for _, p := range t {
		for i := 0; later(p) && i < len(t); i++ {
			switch echo := &t[i]; {
			case echo.kind != witnessed || echo.At != p.At || !echo.Route.Equal(p.Route):
			case p.novel:
				echo.sealed = p.sealed
			case echo.source == routeset.ImportedInPart && p.source == echo.source: // a second import of the trace has said so
				echo.source = routeset.ImportedOwnFlow
			}
		}
	}
	return slices.DeleteFunc(t, later)
}
