package plan_test

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
)

// retrace has a path traced until its true route is stored.
func (w *world) retrace(p path) {
	w.Helper()
	_, vp, d := w.locate(p)
	w.agents[p.vp].leader.Planner().Request(w.moment().Time, vp, d)
	w.await(5*second, "the path is traced", func() bool { return w.stored(p).Equal(w.truth(p)) })
}

func TestAPathThatTookTheDetourBeforeAnEventIsNoPartOfIt(t *testing.T) {
	early, usual := path{"bos", 40}, path{"bos", 60}
	play(t, setup{dests: 200, budget: 30}, func(w *world) {
		old := map[path]route.Route{early: w.truth(early), usual: w.truth(usual)}
		w.run(warmUp)
		w.reroute(func(p path) bool { return p == early }, "w1 w2", "d1 d2 d3")
		w.retrace(early)
		w.run(event.SettleAfter + time.Minute) // any sooner, and it is taken for the same cause at work
		w.failWest()
		id := w.awaitEvent(10*second, 1)
		w.retrace(usual)
		for _, p := range []path{early, usual} {
			_, vp, d := w.locate(p)
			if took := w.agents[p.vp].leader.Planner().Offer(w.moment().Time, id, vp, d, old[p]); took != (p == usual) {
				w.Errorf("%v counts as moved by the event: %t\n%s", p, took, w)
			}
		}
	})
}

func TestALaterEventTakesOnlyDeviationsThatLeftItsFailure(t *testing.T) {
	p := path{"bos", 40}
	play(t, setup{dests: 600}, func(w *world) {
		old := w.truth(p)
		first, _ := w.westEvent()
		w.run(20 * second)
		onDetour := w.truth(p)
		w.reroute(everywhere, "d2", "f1 f2")
		w.awaitReach(10*second, w.awaitEvent(10*second, 2), west)
		w.retrace(p)

		mistaken := onDetour.Clone()
		mistaken.Hops[slices.Index(mistaken.Hops, w.hop("d2"))] = w.hop("g1")
		_, vp, d := w.locate(p)
		planner := w.agents[p.vp].leader.Planner()
		if planner.PassOn(w.moment().Time, first, vp, d, old, mistaken) {
			w.Errorf("a wrong prediction was taken for a change")
		}
		if !planner.PassOn(w.moment().Time, first, vp, d, old, onDetour) {
			w.Errorf("a path that left the second failure was not passed on")
		}
	})
}

// No leader stays long enough to count the paths that return. The last has never seen one on the detour.
func TestAnUndoDuringAFailoverIsNoticed(t *testing.T) {
	play(t, setup{shards: 3}, func(w *world) {
		w.run(warmUp)
		undo := w.failWest()
		id := w.awaitEvent(5*second, 1)
		w.await(5*second, "paths are reported", func() bool { return w.count(id, west).Reported() > 0 })
		undo()
		for range 100 {
			w.elect()
			w.run(4 * tick)
		}
		w.elect()
		w.awaitStatus(15*second, id, event.Undone)
		w.wantEvents(1)
	})
}
