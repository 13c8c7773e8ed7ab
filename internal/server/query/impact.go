package query

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A shard reads the past of all its crossing paths if it has at most allRecalled, and otherwise of someRecalled.
const allRecalled, someRecalled = 512, 64

type impactQuestion struct {
	Place  border.Place
	Filter filter
	known  profiles
}

// impactPart is one shard's paths that cross a place.
type impactPart struct {
	Victims  *victims
	Sample   []recalled
	Unrouted uint64
	Shift    shift
	// NeverSeen says that no route of the shard has ever shown one of the place's hops.
	NeverSeen bool
	// Hidden and Perhaps are as in the answer.
	Hidden, Perhaps uint32
}

func (q *impactQuestion) sumUp(part *impactPart) { q.known.sumUp(part.Victims) }

// Crossing returns the paths that cross a place, with the ways around it that they have been seen to take. at says whether a cause is there.
func (s *Service) Crossing(ctx context.Context, place border.Place, at func(*api.Cause) bool, req *api.GetImpactRequest) (*api.GetImpactResponse, error) {
	top, errTop := pageSize(req.GetTop(), 10, 1000)
	a := s.begin(ctx)
	f, err := a.parseFilter(req.GetFilter())
	if err = cmp.Or(errTop, err); err != nil {
		return nil, err
	}
	f.Targets = asVictims
	done, err := a.roomToRank(math.MaxInt)
	if err != nil {
		return nil, err
	}
	defer done()
	parts, err := impactOp.askAll(a, a.shardsOf(f.VP), &impactQuestion{Place: place, Filter: f})
	if err != nil {
		return nil, err
	}
	res, ranks := &api.GetImpactResponse{Hops: wire.Addrs(place.Hops)}, &api.GetEventResponse{}
	var all []*victims
	var sample []recalled
	var unrouted uint64
	var moved shift
	var hidden, perhaps uint32
	neverSeen := place.Neighbour == 0
	for _, part := range parts {
		sh := part.Shift
		moved = shift{moved.Off + sh.Off, moved.On + sh.On, max(moved.Event, sh.Event), moved.Estimated || sh.Estimated}
		neverSeen, hidden, perhaps = neverSeen && part.NeverSeen, hidden+part.Hidden, perhaps+part.Perhaps
		all, sample, unrouted = append(all, part.Victims), append(sample, part.Sample...), unrouted+part.Unrouted
		for _, l := range part.Victims.VPs {
			res.Paths += l.Paths
		}
	}
	rankAll(all, top, ranks)
	res.Weight, res.TopLabels, res.TopOrigins, res.TopVantagePoints = ranks.Weight, ranks.TopLabels, ranks.TopOrigins, ranks.TopVantagePoints
	res.LeftOut, place.Owners.Origins = ranks.LeftOut, a.origins()
	rounds, err := a.roundsAt(&place, at)
	if err == nil {
		err = a.recallRounds(&place, at, rounds, f.VP, sample)
	}
	if err != nil {
		return nil, err
	}
	sumDetours(res, sample, place.Owners.Origins)
	if unrouted > 0 {
		res.Warnings = append(res.Warnings, fmt.Sprintf("Paths that have no route yet, and are not counted: %d.", unrouted))
	}
	if neverSeen && res.Paths == 0 {
		res.CannotTell = new(true)
	}
	if hidden+perhaps > 0 {
		res.Hidden, res.HiddenPerhaps = &hidden, &perhaps
	}
	if moved.Event != 0 {
		res.MovedOff, res.MovedOn = new(moved.Off), new(moved.On)
	}
	if warning := stirred(rounds, moved, s.store.Now()); warning != "" {
		res.Warnings = append(res.Warnings, warning)
	}
	res.AsOf = a.asOf()
	return res, nil
}

// stirred says what events do to the count of a place's paths, given the latest rounds there.
func stirred(rounds []*event.Event, moved shift, now route.Time) string {
	open := slices.IndexFunc(rounds, func(e *event.Event) bool { return e.Status == event.Open })
	undone := slices.IndexFunc(rounds, func(e *event.Event) bool { return e.Status == event.Undone && now.Sub(e.Closed) < event.SettleAfter })
	switch {
	case moved.Event != 0:
		some := func(n uint32, what string) string {
			if n == 0 {
				return ""
			}
			return " " + what + map[bool]string{true: "about "}[moved.Estimated] + show.Number(n) + "."
		}
		return fmt.Sprintf("Event %d is going on, so some paths count by their predicted routes.", moved.Event) +
			some(moved.Off, "Moved off it since their last traces, and left out: ") + some(moved.On, "Moved onto it since their last traces, and included: ")
	case open >= 0:
		return fmt.Sprintf("Event %d is going on. A path that it has moved to a route that is not known counts where it was last traced.", rounds[open].ID)
	case undone >= 0:
		return fmt.Sprintf("Event %d ended lately. A path that was last traced on its detour is not counted.", rounds[undone].ID)
	}
	return ""
}

var impactOp = newOp("impact", func(r *read, q *impactQuestion) (*impactPart, error) {
	place, part := q.Place, &impactPart{}
	place.Owners.Origins = r.origins()
	dests, errDests := r.matching(q.Filter)
	lo, hi, errVPs := r.vantagePoints(q.Filter.VP)
	frontier, err := r.border(&place)
	err = cmp.Or(errDests, errVPs, err)
	sets, moved, from := map[route.VP]*roaring.Bitmap{}, map[route.VP]*roaring.Bitmap{}, r.sources(q.Filter)
	var addrs []route.Addr
	hidden := map[route.VP]hiddenPaths{}
	for index := lo; index < hi && err == nil; index++ {
		err = r.step(func(s *shard.State) error {
			vp := s.VPs()[index]
			if !from(vp.Name) {
				return nil
			}
			paths := vp.Routes.Passing(frontier)
			for _, hop := range place.Hops {
				paths.Or(vp.Routes.Through(hop))
			}
			hidden[vp.Name] = addHidden(paths, vp, place.Hidden)
			sets[vp.Name], moved[vp.Name] = dests.at(vp).narrow(paths), dests.at(vp).narrow(r.movedNow(vp))
			part.Unrouted += dests.at(vp).narrow(vp.Routes.Unrouted().Clone()).GetCardinality()
			_, addrs = s.Table().Numbered()
			return nil
		})
	}
	if err == nil {
		part.Shift, err = r.followMoves(&place, sets, moved)
	}
	for name, h := range hidden {
		part.Hidden, part.Perhaps = part.Hidden+uint32(h.sure.AndCardinality(sets[name])), part.Perhaps+uint32(h.perhaps.AndCardinality(sets[name]))
	}
	if err == nil {
		err = r.hold(func(s *shard.State) error {
			part.NeverSeen = !slices.ContainsFunc(place.Hops, func(hop route.Addr) bool { _, seen := s.Table().HopID(hop); return seen })
			return nil
		})
	}
	if err == nil {
		part.Victims, err = r.victimsAmong(sets, addrs, filter{}, &q.known)
	}
	if err == nil {
		part.Sample, err = r.recall(&place, sets)
	}
	return part, err
})

// border is empty for a place that has no neighbour.
func (r *read) border(place *border.Place) (b *routeset.Border, err error) {
	var hops, dests []route.Addr
	if place.Neighbour != 0 {
		err = r.hold(func(s *shard.State) error {
			hops, dests = s.Table().Numbered()
			return nil
		})
	}
	err = cmp.Or(err, r.work(func() error {
		b = routeset.NewBorder(place, hops, dests)
		return nil
	}))
	return b, err
}
