package query

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Most paths that an event moves are never traced, so the hop index still has them where they were.

// mostPredicted is for how many of a shard's moved paths a route is predicted. Beyond that, each speaks for its neighbours by number.
const mostPredicted = 1024

// shift is what open events have done to the paths that cross a place, since their last traces.
type shift struct {
	Off, On uint32
	// Event is one of those events, and Estimated says that some paths went by their neighbours.
	Event     event.ID
	Estimated bool
}

// movedNow returns a vantage point's paths that open events report.
func (r *read) movedNow(vp *shard.VantagePoint) *roaring.Bitmap {
	moved := roaring.New()
	for _, l := range vp.Ledgers() {
		if e := r.event(l.ID); e != nil && e.Status == event.Open {
			moved.Or(l.Account(vp).In(ledger.Changed, ledger.InferredChanged))
		}
	}
	return moved
}

// followMoves brings the sets of the paths that cross a place up to date with the predicted routes of those that have moved.
func (r *read) followMoves(place *border.Place, crossing, moved map[route.VP]*roaring.Bitmap) (sh shift, err error) {
	var all uint64
	for _, paths := range moved {
		all += paths.GetCardinality()
	}
	run := int(all/mostPredicted) + 1
	for name, paths := range moved {
		set := crossing[name]
		for crossed, side := range map[bool]*roaring.Bitmap{true: roaring.And(paths, set), false: roaring.AndNot(paths, set)} {
			for some := range slices.Chunk(side.ToArray(), run*movesAtOnce) {
				err := r.step(func(s *shard.State) error {
					for alike := range slices.Chunk(some, run) {
						if id, switched := r.switchedSides(place, s, s.VP(name), routeset.Dest(alike[len(alike)/2]), crossed); switched {
							sh.add(set, alike, crossed, id)
						}
					}
					return nil
				})
				if err != nil {
					return sh, err
				}
			}
		}
	}
	return sh, nil
}

func (sh *shift) add(crossing *roaring.Bitmap, paths []uint32, crossed bool, id event.ID) {
	if sh.Event, sh.Estimated = max(sh.Event, id), sh.Estimated || len(paths) > 1; crossed {
		sh.Off += uint32(len(paths))
		crossing.AndNot(roaring.BitmapOf(paths...))
	} else {
		sh.On += uint32(len(paths))
		crossing.AddMany(paths)
	}
}

// switchedSides reports whether an event has moved a path off a place that its last trace crossed, or onto one that it did not.
func (r *read) switchedSides(place *border.Place, s *shard.State, vp *shard.VantagePoint, d routeset.Dest, crossed bool) (event.ID, bool) {
	guess, dest := s.Prediction(vp, d), s.Table().Addr(d)
	if guess.Evidence != shard.Predicted {
		return r.takenOff(place, vp, d, crossed)
	}
	if crossed == (place.On(guess.Route, dest) >= 0) {
		return 0, false
	}
	if crossed && guess.Route.Stop == route.Gap { // a prediction that runs out on a detour says nothing of the hops beyond the fork
		old, _ := vp.Routes.Route(d, nil)
		zones := route.Diff(old, guess.Route)
		if len(zones) == 0 {
			return 0, false
		}
		if last := zones[len(zones)-1]; !last.Join.Answers() && place.On(old, dest) > last.OldAt {
			return 0, false
		}
	}
	return slices.Max(vp.Reporting(d)), true
}

// takenOff is switchedSides for a path with no predicted route. Wherever it is, it has left the link that its event's paths left.
func (r *read) takenOff(place *border.Place, vp *shard.VantagePoint, d routeset.Dest, crossed bool) (event.ID, bool) {
	traced, _ := vp.Routes.Times(d)
	for _, id := range vp.Reporting(d) {
		e := r.event(id)
		if crossed && e != nil && e.Status == event.Open && traced < e.Began && slices.Contains(place.Hops, e.Cause.Port()) &&
			slices.ContainsFunc(e.Leads, func(l event.Lead) bool { return l.Hop == e.Cause.Port() && !l.Hole }) {
			return id, true
		}
	}
	return 0, false
}
