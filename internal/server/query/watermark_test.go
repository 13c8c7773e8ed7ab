package query_test

import (
	"context"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/shard"
)

// heed has the shard of a vantage point log that it knows the catalog as it now stands.
func (w *world) heed(vp int) {
	w.do(vp, shard.Entry{Watermark: &shard.Watermark{Events: w.cat.Events().Version()}})
}

func (w *world) heedAll() {
	for _, s := range w.states {
		s.Do(&shard.Entry{Now: w.now, Watermark: &shard.Watermark{Events: w.cat.Events().Version()}}, shard.NewMemRows())
	}
}

func (w *world) staleness(store query.Store, vp, i int) api.Staleness {
	one := must(query.New(store).GetRoute(context.Background(), &api.GetRouteRequest{VantagePoint: string(vpName(vp)), Destination: dest(i).String()}))
	listed := listAll(query.New(store), &api.ListPathsRequest{Filter: &api.PathFilter{VantagePoint: string(vpName(vp)), Prefix: dest(i).String()}})
	want(w.t, "staleness in a list", listed[0].GetStaleness(), one.GetStaleness())
	want(w.t, "current", one.GetCurrent(), one.GetStaleness() == 0)
	return one.GetStaleness()
}

func TestARouteIsJudgedWithEventsThatItsShardHasNotHeeded(t *testing.T) {
	w := newWorld(t)
	w.heedAll()
	w.pass(time.Second)
	w.sight(via(west, 0), via(bypass, 0), 0)
	want(t, "a path through the lead", w.staleness(w.still(), 1, 0), api.Staleness_STALENESS_SUSPECTED)
	want(t, "another path", w.staleness(w.still(), 1, 1), 0)
}

func TestADetourIsNotCurrentOnceTheCatalogHasClosedItsEvent(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	w.heedAll()
	w.undo(e)
	want(t, "the detour", w.staleness(w.still(), 0, 0), api.Staleness_STALENESS_SUSPECTED)
}

type outOfTouch struct{ query.Still }

func (outOfTouch) CatalogAge() time.Duration { return 6 * time.Second }

func TestNothingIsCurrentWhileAServerOrALeaderLacksTheCatalog(t *testing.T) {
	w := newWorld(t)
	w.pass(time.Second)
	want(t, "at the server", w.staleness(outOfTouch{w.still()}, 0, 0), api.Staleness_STALENESS_OUT_OF_TOUCH)
	w.do(0, shard.Entry{Watermark: &shard.Watermark{Adrift: true}})
	want(t, "at the leader", w.staleness(w.still(), 0, 0), api.Staleness_STALENESS_OUT_OF_TOUCH)
	w.heed(0)
	want(t, "afterwards", w.staleness(w.still(), 0, 0), 0)
}

func TestAnEventIsNotCompleteUntilEveryShardHasCaughtUp(t *testing.T) {
	w := newWorld(t)
	w.heedAll()
	e := w.westFails()
	tally := func() *api.Tally {
		return must(query.New(w.still()).GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID)})).GetEvent().GetTally()
	}
	for vp := range vps {
		w.update(vp, shard.EventUpdate{ID: e.ID, Round: 1, Leads: len(e.Leads)})
	}
	w.heed(0)
	if got := tally(); got.GetShardsBehind() != shards-1 || got.GetCompleteness() >= 1 {
		t.Errorf("with one shard caught up: %v", got)
	}
	w.heedAll()
	if got := tally(); got.GetShardsBehind() != 0 || got.GetCompleteness() != 1 {
		t.Errorf("with all caught up: %v", got)
	}
}

func TestAShardThatKnowsOfAnEventIsBehindUntilItHasALedger(t *testing.T) {
	w := newWorld(t)
	e := w.sight(via(west, 0), via(bypass, 0), 0)
	w.pass(2 * time.Second)
	w.heedAll()
	res := must(query.New(w.still()).GetEvent(t.Context(), &api.GetEventRequest{Id: uint64(e.ID)}))
	want(t, "shards behind", res.GetEvent().GetTally().GetShardsBehind(), shards)
}
