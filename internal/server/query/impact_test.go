package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestImpactCountsWhatCrossesAPlaceAndRecallsItsDetours(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		away := func(i int, r route.Route) {
			for _, r := range []route.Route{r, via(west, i)} {
				w.pass(time.Minute)
				w.save(0, probe.Result{Dest: dest(i), Trace: &route.Trace{Route: r, At: w.now}})
			}
		}
		away(2, via(bypass, 2))
		away(4, via(east, 4))
		away(4, via(bypass, 4))
		away(6, route.Route{Hops: []route.Addr{gateway}, Stop: route.Unreachable})
		res := must(s.Crossing(t.Context(), border.Place{Hops: []route.Addr{west}}, nowhere, &api.GetImpactRequest{Filter: &api.PathFilter{VantagePoint: "vp0"}}))
		want(t, "paths, rerouted, cut off, unknown", fmt.Sprint(res.Paths, res.Rerouted, res.CutOff, res.Unknown), "200 2 0 198")
		want(t, "detour", res.Detours[0].Via[0].Address, bypass.String())

		res = must(s.Crossing(t.Context(), border.Place{Hops: []route.Addr{edge}}, nowhere, &api.GetImpactRequest{}))
		want(t, "all", fmt.Sprint(res.Paths, res.Unknown, len(res.Detours), res.TopLabels[0].Paths), "2000 2000 0 5")
	})
}

func TestTheIndexFindsThePathsWhoseRoutesCrossABorder(t *testing.T) {
	w, random := newWorld(t), rand.New(rand.NewPCG(1, 2))
	hops := []route.Addr{route.Silent, gateway, west, east, bypass, edge}
	for i := 0; i < dests; i += 3 {
		r := route.Route{Stop: []route.Stop{route.Gap, route.Reached, route.Unreachable}[random.IntN(3)]}
		for _, n := range random.Perm(len(hops))[:2+random.IntN(3)] {
			r.Hops = append(r.Hops, hops[n])
		}
		if r.Hops = route.Trim(r.Hops); r.Stop == route.Reached {
			r.Hops = append(r.Hops, dest(i))
		}
		w.save(0, probe.Result{Dest: dest(i), Trace: &route.Trace{Route: r, At: w.now}})
	}
	s := query.New(w.still())
	paths := listAll(s, &api.ListPathsRequest{Routes: true})
	for round := range 200 {
		if round == 100 {
			w.states[shard.Of("vp0", shards)].VP("vp0").Routes.Refreeze()
		}
		place := border.Place{Neighbour: 2, Owners: border.Owners{Own: []route.ASN{1}, Told: map[route.Addr]route.ASN{}, Origins: w.cat.Origins()}}
		for _, hop := range hops[1:] {
			place.Owners.Told[hop] = route.ASN(random.IntN(4))
		}
		if round%4 == 0 {
			place.Hops, place.Router = []route.Addr{bypass}, []route.Addr{edge}
		}
		var crossing uint32
		for _, p := range paths {
			if place.On(must(wire.ParseTrace(p.GetRoute())).Route, addr(p.GetDestination())) >= 0 {
				crossing++
			}
		}
		want(t, fmt.Sprint(place.Owners.Told), must(s.Crossing(t.Context(), place, nowhere, &api.GetImpactRequest{})).GetPaths(), crossing)
	}
}

func TestImpactRecallsARoundWhoseCauseWasGuessedWrong(t *testing.T) {
	w := newWorld(t)
	opened := w.westFails()
	w.undo(opened) // while it is open, its paths do not cross the place
	e := *w.cat.Events().Get(opened.ID)
	rerouted := func(guess route.Addr) uint32 {
		e.Cause = event.Cause{Kind: event.LinkCause, Ends: []route.Addr{gateway, guess}}
		w.put(e)
		at := func(*api.Cause) bool { return guess == west }
		return must(query.New(w.still()).Crossing(t.Context(), border.Place{Hops: []route.Addr{west}}, at, &api.GetImpactRequest{})).GetRerouted()
	}
	if right, wrong := rerouted(west), rerouted(bypass); right == 0 || wrong != right {
		t.Errorf("%d paths have a detour after a wrong guess, and %d after a right one", wrong, right)
	}
}

func TestImpactCountsMovedPathsWhereTheyAreNow(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		at := func(hop route.Addr) *api.GetImpactResponse {
			return must(s.Crossing(t.Context(), border.Place{Hops: []route.Addr{hop}}, nowhere, &api.GetImpactRequest{}))
		}
		w.undo(w.westFails())
		w.trace(0, 0, west, shard.Undo, 1)
		e := w.sight(via(west, 0), via(bypass, 0), 1)
		way, _ := detour.Traced("", via(west, 0), via(bypass, 0), nil)
		for vp := range vps {
			w.update(vp, shard.EventUpdate{ID: e.ID, Round: e.Round, Began: e.Began, Detours: []detour.Detour{way}})
			w.move(e, vp, ledger.InferredChanged, roaring.BitmapOf(2, 4, 6))
		}
		left, taken, beyond := at(west), at(bypass), at(edge)
		want(t, "the paths of the old way, the new, and a hop beyond both", fmt.Sprint(left.Paths, taken.Paths, beyond.Paths), "985 15 2000")
		want(t, "those that moved", fmt.Sprint(left.GetMovedOff(), taken.GetMovedOn(), len(taken.TopLabels), len(left.TopLabels)), "15 15 1 0")
		want(t, "warnings", fmt.Sprint(len(left.Warnings), strings.Contains(left.Warnings[0], "is going on")), "1 true")
	})
}

func TestImpactLeavesOutAPathThatLeftAFailedLinkForAnUnknownRoute(t *testing.T) {
	w := newWorld(t)
	e := *w.sight(via(west, 0), via(bypass, 0), 0)
	e.Cause = event.Cause{Kind: event.LinkCause, Ends: []route.Addr{gateway, west}}
	w.put(e)
	w.pass(3 * time.Second)
	w.move(&e, 0, ledger.InferredChanged, roaring.BitmapOf(2, 4))
	for hop, paths := range map[route.Addr]uint32{west: 998, edge: 2000} {
		want(t, hop.String(), must(query.New(w.still()).Crossing(t.Context(), border.Place{Hops: []route.Addr{hop}}, nowhere, &api.GetImpactRequest{})).GetPaths(), paths)
	}
}

func TestImpactCannotTellOfAHopThatNoRouteHasShown(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		cannotTell := func(hop route.Addr, prefix string) bool {
			res := must(s.Crossing(t.Context(), border.Place{Hops: []route.Addr{hop}}, nowhere, &api.GetImpactRequest{Filter: &api.PathFilter{Prefix: prefix}}))
			want(t, "paths", res.Paths, 0)
			return res.GetCannotTell()
		}
		want(t, "of a hop that a tunnel may hide", cannotTell(bypass, ""), true)
		want(t, "of one that other paths show", cannotTell(east, dest(0).String()), false)
	})
}

// BenchmarkImpact times one answer while an event has 3 million paths.
func BenchmarkImpact(b *testing.B) {
	w, _ := largeEvent(b, 15_000)
	s := query.New(w.still())
	for name, hop := range map[string]route.Addr{"left": west, "taken": bypass, "elsewhere": east} {
		b.Run(name, func(b *testing.B) {
			paths := uint32(0)
			for b.Loop() {
				paths = must(s.Crossing(b.Context(), border.Place{Hops: []route.Addr{hop}}, nowhere, &api.GetImpactRequest{})).GetPaths()
			}
			b.ReportMetric(float64(paths), "paths")
		})
	}
}

func nowhere(*api.Cause) bool { return false }
