package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// wantCutOff wants nine in ten of the paths that a rule picks to have a new route that ends so.
func (w *world) wantCutOff(id event.ID, rule func(path) bool, stop route.Stop) {
	w.Helper()
	all, cut := 0, 0
	for p := range w.paths(rule) {
		if all++; w.state(id, p).Reported() && w.served(id, p).New.Route.Stop == stop {
			cut++
		}
	}
	if 10*cut < 9*all {
		w.Errorf("%d of %d paths are served as %s", cut, all, stop)
	}
}

func TestUntracedPathsOfALoopOrBlackHoleAreServedAsCutOffEvenOnceItIsOver(t *testing.T) {
	for word, stop := range map[string]route.Stop{"drop": route.Dark, "loop": route.Loop} {
		t.Run(word, func(t *testing.T) {
			play(t, setup{}, func(w *world) {
				w.run(warmUp)
				undo := w.reroute(everywhere, "w2", word)
				id := w.awaitEvent(20*second, 1)
				w.awaitReach(20*second, id, west)
				w.run(2 * second)
				w.wantCutOff(id, west, stop)
				undo()
				w.awaitStatus(30*second, id, event.Undone)
				w.run(2 * second)
				w.wantCutOff(id, west, stop)
			})
		})
	}
}

func TestABlackHoleBeforeSilentHostsKeepsItsPaths(t *testing.T) {
	silent := func(p path) string { return fork(p) + " drop" }
	play(t, setup{layout: silent, dests: 600, discovered: true}, func(w *world) {
		w.run(4 * 60 * second)
		w.reroute(everywhere, "w1", "drop")
		id := w.awaitEvent(90*second, 1)
		w.run(130 * second)
		w.awaitStatus(0, id, event.Open)
		w.wantCutOff(id, west, route.Dark)
	})
}

func TestPathsThatWereRefusedWhileRoutersConvergedAreTraced(t *testing.T) {
	play(t, setup{}, func(w *world) {
		w.run(warmUp)
		heal := w.reroute(everywhere, "w1 w2", "deny")
		id := w.awaitEvent(20*second, 1)
		w.run(5 * second)
		heal()
		w.failWest()
		w.run(70 * second)
		for p := range w.paths(west) {
			if got := w.served(id, p).New; got.Route.Stop.Broken() {
				w.Fatalf("%v is still served as %s", p, got.Route)
			}
		}
	})
}
