package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

// setSites replaces an event's sites.
func (w *world) setSites(e *event.Event, sites []cause.Site) {
	var err error
	if e.Evidence, err = codec.Marshal(sites); err != nil {
		w.Fatal(err)
	}
}

// addSites gives an event a site at each of some hops, with no lead, as the pool does for one that it finds late.
func (w *world) addSites(id event.ID, hops ...string) {
	w.amend(id, func(e *event.Event) {
		sites := cause.SitesOf(e)
		for _, hop := range hops {
			sites = append(sites, cause.NewSite(cause.Cell{Hop: w.hop(hop)}, w.moment().Time))
		}
		w.setSites(e, sites)
	})
}

// busiestTick runs for a time, and returns the most work that the first shard's planner did in one tick.
func (w *world) busiestTick(d time.Duration) (most uint64) {
	planner := w.members[0].leader.Planner()
	for end := w.now + d; w.now < end; {
		before := planner.Work()
		w.run(tick)
		most = max(most, planner.Work()-before)
	}
	return most
}

// newDests traces further destinations as another tool would now, and returns the function that imports them.
func (w *world) newDests(n int) (load func()) {
	had := w.cfg.dests
	w.cfg.dests += n
	traces := w.foreignTraces(func(p path) bool { return p.dest >= had })
	w.cfg.dests = had
	return func() {
		w.cfg.dests += n
		traces()
	}
}

// manySites gives the failure in the west a site in front of each of a hundred origins.
func (w *world) manySites() event.ID {
	w.failWest()
	id := w.awaitEvent(20*second, 1)
	var hops []string
	for origin := range 100 {
		hops = append(hops, fmt.Sprint("x-", 2*origin))
	}
	w.addSites(id, hops...)
	w.run(3 * second)
	return id
}

// A decision's slice is 400,000 units of work. It finishes the piece in hand, which is part of one vantage point's paths.
const mostWork = 600_000

func TestALargeImportDuringAnEventOfManySitesTakesSeveralDecisions(t *testing.T) {
	play(t, setup{dests: 2000}, func(w *world) {
		w.run(warmUp)
		load := w.newDests(24_000)
		id := w.manySites()
		load()
		if work := w.busiestTick(2 * second); work > mostWork {
			w.Errorf("one decision took %d units of work", work)
		}
		w.wantNoWrongCurrent()
		w.awaitReach(20*second, id, west)
	})
}

func TestASmallImportDoesNotMakeLatecomersOfThePathsOfASiteThatWaitsToBeGathered(t *testing.T) {
	var clock, perPause time.Duration
	s := setup{dests: 20_000}
	s.plan.Pause = func() time.Duration { clock += perPause; return clock }
	t.Parallel()
	w := newWorld(t, s)
	w.run(warmUp)
	load := w.foreignTraces(func(p path) bool { return p.dest == 10 })
	id := w.manySites()
	w.addSites(id, "a1")
	load()
	perPause = time.Second // so a decision gathers little
	if work := w.busiestTick(2 * second); work > mostWork/3 {
		t.Errorf("one decision took %d units of work", work)
	}
	perPause = 0
	w.awaitReach(20*second, id, west)
}
