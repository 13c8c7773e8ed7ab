package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const departureSlots = 2048

// departures remembers when a path last left each hop, so that a question about a hop's past need not read
// the rows of every path traced since. Hops share slots, and nothing is stored: either only costs more reading.
type departures struct {
	floor route.Time // nothing is known of earlier times
	last  *[departureSlots]route.Time
}

func (d *departures) slot(hop route.Addr) *route.Time {
	return &d.last[hashOf(hop)*departureSlots>>32]
}

// note records that a path which once took old was on next at a time.
func (d *departures) note(old, next route.Route, at route.Time) {
	for _, hop := range old.Hops {
		if hop.Answers() && !next.Crosses(hop) {
			if d.last == nil {
				d.last = new([departureSlots]route.Time)
			}
			*d.slot(hop) = max(*d.slot(hop), at)
		}
	}
}

func (d *departures) possible(after route.Time, hops []route.Addr) bool {
	return after < d.floor || d.last != nil && slices.ContainsFunc(hops, func(hop route.Addr) bool { return *d.slot(hop) > after })
}

// Crossing returns the paths whose current route crosses any of the hops, and those for which
// that may not have been so at t, or the other way round. RoutesAt tells. The caller owns both.
func (s *State) Crossing(v *VantagePoint, t route.Time, hops ...route.Addr) (now, unsure *roaring.Bitmap) {
	now = roaring.New()
	if len(hops) == 0 {
		return now, roaring.New()
	}
	for _, hop := range hops {
		now.Or(v.Routes.Through(hop))
	}
	if s.format1 || s.HasRows1() || v.departures.possible(t, hops) {
		_, unsure = s.Routed(v, t)
		return now, unsure
	}
	unsure = s.removedPaths(v).Clone()
	for d := range routeset.Dests(now) {
		if measured, _ := v.Routes.Times(d); measured > t {
			unsure.Add(uint32(d))
		}
	}
	return now, unsure
}

// Routed is Crossing for the paths that have any route.
func (s *State) Routed(v *VantagePoint, t route.Time) (now, unsure *roaring.Bitmap) {
	return v.routed(), roaring.FastOr(s.removedPaths(v), s.lagging(v), routeset.Bitmap(v.Routes.MeasuredAfter(t)))
}
