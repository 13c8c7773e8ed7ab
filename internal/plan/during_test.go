package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// These are things that an operator does while a link is down.

// enter commits an entry at the shard of a vantage point.
func (w *world) enter(vp route.VP, e shard.Entry) {
	a := w.agents[vp]
	e.Now = w.moment().Time
	a.state.Do(&e, a.rows)
}

func (w *world) track(rule func(path) bool, add bool) {
	for _, vp := range w.vps {
		t := &shard.Tracking{VPs: []route.VP{vp}}
		for p := range w.paths(func(p path) bool { return p.vp == vp && rule(p) }) {
			if add {
				t.Add = append(t.Add, p.addr())
			} else {
				t.Remove = append(t.Remove, p.addr())
			}
		}
		w.enter(vp, shard.Entry{Tracking: t})
	}
}

func (w *world) importTruth(rule func(path) bool) {
	for _, vp := range w.vps {
		routes := routepack.NewEncoder(vp, true)
		for p := range w.paths(func(p path) bool { return p.vp == vp && rule(p) }) {
			routes.Add(p.addr(), w.truth(p), w.moment().Time)
		}
		for _, pack := range routes.Packs() {
			w.enter(vp, shard.Entry{Pack: pack})
		}
	}
}

func (w *world) wantNoDetourCurrent() {
	w.Helper()
	for p := range w.paths(west) {
		if _, vp, d := w.locate(p); w.stored(p).Crosses(w.hop("d1")) && vp.Staleness(d, w.moment().Time) == shard.Fresh {
			w.Fatalf("the detour of %v is current\n%s\n%s", p, w.story(p), w)
		}
	}
}

func TestALinkThatFailsAgainAfterTheTreesWereRebuiltOnItsDetourIsReportedAgain(t *testing.T) {
	play(t, setup{dests: 200}, func(w *world) {
		id, undo := w.westEvent()
		w.awaitTrueRoutes(time.Minute)
		for _, vp := range w.vps {
			w.enter(vp, shard.Entry{Decisions: &shard.Decisions{Refreeze: []route.VP{vp}}})
		}
		undo()
		w.awaitStatus(20*second, id, event.Undone)
		w.awaitTrueRoutes(time.Minute)
		w.failWest()
		w.awaitStatus(20*second, id, event.Open)
		w.awaitVerified(time.Minute, id, west)
	})
}

func TestVerifiedPathsThatReturnBeforeTheRestStayChanged(t *testing.T) {
	early := func(p path) bool { return p.origin()%8 == 0 }
	play(t, setup{dests: 400}, func(w *world) {
		w.run(warmUp)
		undoEarly := w.reroute(early, "w1 w2", "d1 d2 d3")
		undo := w.failWest()
		id := w.awaitEvent(10*second, 1)
		w.awaitVerified(time.Minute, id, west)
		undoRest := w.reroute(func(p path) bool { return !early(p) }, "w1 w2", "d1 d2 d3")
		undo()
		undoEarly()
		w.run(2 * time.Minute)
		w.awaitStatus(0, id, event.Open)
		undoRest()
		w.awaitStatus(30*second, id, event.Undone)
		w.awaitVerified(0, id, west)
	})
}

func TestAnEventKeepsItsPathsAndClosesWhenMostOfThemCannotBeProbed(t *testing.T) {
	for _, removed := range []bool{false, true} {
		t.Run(map[bool]string{false: "absent", true: "removed"}[removed], func(t *testing.T) {
			play(t, setup{dests: 200, shards: 2}, func(w *world) {
				id, undo := w.westEvent()
				w.awaitTrueRoutes(time.Minute)
				lost := []route.VP{"ams", "cpt"}
				for _, vp := range lost {
					if w.agents[vp].away = true; removed {
						w.enter(vp, shard.Entry{RemoveVPs: []route.VP{vp}})
					}
				}
				w.run(15 * second)
				undo()
				w.awaitStatus(30*second, id, event.Undone)
				w.run(second)
				if c := w.count(id, west); c[ledger.Changed] != c.Total() {
					w.Errorf("some verified paths were taken back\n%s", w)
				}
				for _, vp := range lost {
					w.agents[vp].away = removed
				}
				w.run(second)
				w.wantNoDetourCurrent()
			})
		})
	}
}

func TestDetoursThatAreImportedOrDiscoveredNeitherUndoAnEventNorOutliveIt(t *testing.T) {
	late := func(p path) bool { return p.dest >= 500 }
	for name, during := range map[string]func(*world){
		"import":            func(w *world) { w.importTruth(everywhere) },
		"new destinations":  func(w *world) { w.track(late, true) },
		"list loaded again": func(w *world) { w.track(everywhere, false); w.run(second); w.track(everywhere, true) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 600}, func(w *world) {
				w.track(late, false)
				w.run(warmUp)
				undo := w.failWest()
				id := w.awaitEvent(10*second, 1)
				w.run(2 * second)
				during(w)
				w.run(90 * second)
				w.awaitStatus(0, id, event.Open)
				undo()
				w.awaitStatus(30*second, id, event.Undone)
				w.run(second)
				w.wantNoDetourCurrent()
			})
		})
	}
}
