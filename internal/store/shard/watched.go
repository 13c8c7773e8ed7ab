package shard

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/watched"
)

// discoveriesEvery is how often the paths that have got their first routes are recorded, all with the time of the last.
const discoveriesEvery = 10 * time.Second

// pathGaps is a vantage point's record of the paths that it has not always watched.
type pathGaps struct {
	*watched.Paths
	// unsent are the paths whose latest probes did not leave the host.
	unsent *roaring.Bitmap
	// saved is the record of the latest checkpoint, or nil if unsent has changed since.
	saved *watched.Paths
}

type storedPathGaps struct {
	*watched.Paths
	Unsent *roaring.Bitmap `cbor:"10,keyasint"`
}

func (v *VantagePoint) noteSending(d routeset.Dest, unsent bool) {
	if p := &v.pathGaps; v.Stops.Begun() && unsent != p.unsent.Contains(uint32(d)) {
		p.unsent.Flip(uint64(d), uint64(d)+1)
		p.saved = nil
	}
}

func newPathGaps() pathGaps {
	none := watched.NoPaths()
	return pathGaps{none, roaring.New(), none}
}

func (p *pathGaps) capture() func() []byte {
	if p.Paths == p.saved {
		return nil
	}
	record := storedPathGaps{p.Paths, p.unsent.Clone()}
	p.saved = p.Paths
	return func() []byte {
		value, _ := codec.Marshal(record) // plain data always encodes
		return value
	}
}

func (p *pathGaps) decode(value []byte) error {
	return codec.Unmarshal(value, &storedPathGaps{p.Paths, p.unsent})
}

// Excluded returns the destinations that the leader has logged as excluded. It is read-only.
func (s *State) Excluded() *roaring.Bitmap { return s.excluded }

func (s *State) exclude(dests *roaring.Bitmap) {
	for _, vp := range s.vps {
		s.recordPaths(vp, vp.Discovered)
	}
	s.excluded = dests
	for _, vp := range s.vps {
		s.recordPaths(vp, s.now)
	}
}

func (s *State) hear(vp *VantagePoint, h Heard) {
	if h.Doing != 0 {
		const every = route.Time(discoveriesEvery / time.Millisecond)
		due := !vp.Stops.Begun() || h.At/every > vp.Stops.Reported/every
		vp.Stops = s.stopsOf(vp, h.At)
		vp.Stops.ReportSides(h.At, h.Severed, h.Sourceless)
		vp.Stops.Report(h.At, h.Doing)
		if vp.Stops.ReportQuiet(h.At, h.Quiet); due {
			s.recordPaths(vp, vp.Discovered)
		}
	}
	if h.Doing != watched.Blind {
		vp.Heard = max(vp.Heard, h.At)
	}
}

// stopsOf returns a vantage point's stops, or the record that a first report at some time would begin.
func (s *State) stopsOf(vp *VantagePoint, at route.Time) watched.Stops {
	stops := vp.Stops
	switch {
	case stops.Begun():
	case vp.Heard == 0:
		stops.Begin(at, at)
	default: // it was heard by an earlier release
		stops.Begin(slices.Min(append(s.Days(), route.Time(dayOf(vp.Heard))*msPerDay)), vp.Heard)
	}
	return stops
}

func (s *State) pathsOf(vp *VantagePoint, at route.Time) *watched.Paths {
	routed, recorded := roaring.AndNot(vp.Routes.Tracked(), vp.Routes.Unrouted()), vp.pathGaps.Unsent()
	paths := vp.pathGaps.With(at, routed, s.excluded, recorded)
	if unsent := vp.pathGaps.unsent; !unsent.Equals(recorded) { // it changed at some time since it was last recorded
		paths = paths.With(s.now.Add(-discoveriesEvery), routed, s.excluded, roaring.Or(unsent, recorded)).With(s.now, routed, s.excluded, unsent)
	}
	return paths
}

// recordPaths notes what has become of a vantage point's paths since the last call, as of a time.
func (s *State) recordPaths(vp *VantagePoint, at route.Time) {
	if vp.Stops.Begun() {
		vp.pathGaps.Paths = s.pathsOf(vp, at)
	}
}

// forgetWatching is for a time that retention has passed.
func (v *VantagePoint) forgetWatching(before route.Time) {
	if v.Stops.Begun() {
		v.Stops.Forget(before)
		v.pathGaps.Paths = v.pathGaps.Without(before)
	}
}

// Watched returns the record of when a vantage point's paths were not watched, up to now.
func (s *State) Watched(vp *VantagePoint, now route.Time) watched.Record {
	_, dests := s.table.Numbered()
	return watched.Record{Stops: s.stopsOf(vp, now), Paths: s.pathsOf(vp, vp.Discovered), Now: now, Dests: dests}
}

// JustResumed reports whether a path went unwatched until a moment ago, and has drawn no reply since.
// What happened meanwhile has then had no time to be found. It goes by the prober's reports, which every replica has alike.
func (v *VantagePoint) JustResumed(d routeset.Dest) bool {
	lately := v.Stops.Reported.Add(-UnheardAfter)
	resumed := max(v.Stops.Resumed(), v.Stops.Side(v.table.Addr(d)).Resumed(), v.pathGaps.AllowedAfter(uint32(d), lately))
	measured, checked := v.Routes.Times(d)
	if checked <= measured && v.Routes.Source(d) != routeset.Probed { // it is only an import's date
		checked = 0
	}
	return resumed > lately && checked < resumed
}
