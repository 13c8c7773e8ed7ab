package plan_test

import (
	"fmt"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// withSession is a fork in which the east's paths leave the west's AS too, by two links of one border.
func withSession(p path) string {
	if west(p) {
		return fork(p)
	}
	return fmt.Sprintf("v-%s a1 w5 %s y-%d", p.vp, [...]string{"w6 w-y1 y1", "w7 w-y2 y1"}[p.origin()/2%2], p.origin())
}

// A link fails, and the first link of a closing session in its AS is dead at the first look. Only the session's other link tells them apart.
func TestTwoCausesInOneEventAreSplitWithTheirPathsAndProofs(t *testing.T) {
	east := func(p path) bool { return p.origin()%4 == 1 || p.origin()%4 == 3 && p.origin()%12 != 3 }
	// The pool's decision reaches the shards one tick after it is made, and the ledger one or two after that.
	for _, election := range []time.Duration{-1, 0, tick, 2 * tick, 3 * tick} {
		t.Run(fmt.Sprint("election after ", election), func(t *testing.T) {
			play(t, setup{layout: withSession, dests: 720, budget: 50, shards: 2}, func(w *world) {
				w.run(warmUp)
				mendWest := w.reroute(everywhere, "w2", "w3")
				mendFirst := w.reroute(everywhere, "w-y1 y1", "z1")
				first := w.awaitEvent(10*second, 1)
				w.run(5 * second)
				mendSecond := w.reroute(east, "w-y2 y1", "z1")
				w.wantEvents(1)

				last, proven := w.catalog.Events().LastID(), map[path]bool{}
				for end := w.now + 30*second; len(w.events()) < 2 || w.events()[1].Status != event.Open || w.events()[1].ID <= last; w.run(tick) {
					if w.now > end {
						w.Fatalf("it is not split\n%s", w)
					}
				}
				for p := range w.paths(everywhere) {
					proven[p] = w.state(first, p) == ledger.Changed
				}
				if election >= 0 {
					w.run(election)
					w.elect()
					w.electPool()
				}
				other := w.events()[1].ID
				for range 60 {
					for p := range w.paths(func(p path) bool { return west(p) || p.origin()%4 == 1 }) {
						a, b := w.state(first, p), w.state(other, p)
						if a.Reported() == b.Reported() || proven[p] && a != ledger.Changed && b != ledger.Changed {
							w.Fatalf("%v is %s in one and %s in the other\n%s", p, a, b, w)
						}
					}
					w.run(tick)
				}
				if w.reports(other, west) {
					first, other = other, first
				}
				w.awaitReach(0, first, west)
				w.awaitReach(20*second, other, east)
				for p := range w.paths(east) {
					if old := w.served(other, p).Old.Route; old.Crosses(w.hop("z1")) {
						w.Fatalf("the old route of %v is %s", p, w.spell(old.Hops...))
					}
				}

				mendFirst()
				mendSecond()
				w.awaitStatus(30*second, other, event.Undone)
				w.awaitStatus(0, first, event.Open)
				mendWest()
				w.awaitStatus(30*second, first, event.Undone)
				w.awaitTrueRoutes(2 * time.Minute)
			})
		})
	}
}

// An import has the site's parts made anew while looks at the old ones wait for their probers.
func TestLooksThatOutlastASplitAndTheNewEventsEndAreDropped(t *testing.T) {
	play(t, setup{dests: 1000}, func(w *world) {
		load := w.newDests(20)
		id, undo := w.westEvent()
		for _, a := range w.agents {
			a.away = true
		}
		w.run(second)
		load()
		w.run(second / 2)

		part := *w.event(id)
		sites := cause.SitesOf(&part)
		for i := range sites {
			sites[i].From = id
		}
		part.ID = w.catalog.Events().LastID() + 1
		w.setSites(&part, sites)
		w.amend(id, func(e *event.Event) {
			w.setSites(e, []cause.Site{cause.NewSite(cause.Cell{Hop: w.hop("x1")}, e.Began)})
		})
		w.tell(catalog.Entry{Events: []*event.Event{&part}})
		w.run(4 * tick)
		w.amend(part.ID, func(e *event.Event) { e.Status, e.Closed = event.Undone, w.moment().Time })
		w.run(4 * tick)
		w.awaitStatus(0, id, event.Open)

		undo()
		for _, a := range w.agents {
			a.away = false
		}
		w.awaitTrueRoutes(2 * time.Minute)
	})
}
