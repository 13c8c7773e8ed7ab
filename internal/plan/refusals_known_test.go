//go:build knownissues

package plan_test

import (
	"testing"
)

func TestEveryPathBehindRationedRefusalsEndsAtTheirRouter(t *testing.T) {
	play(t, setup{dests: 120, budget: 300, discovered: true}, func(w *world) {
		w.warmedUp()
		w.reroute(everywhere, "x1", "deny1")
		w.run(70 * second)
		if p, ok := w.first(func(p path) bool { return w.stored(p).Stop.Broken() && w.stored(p).Last() != w.hop("w2") }); ok {
			w.Errorf("%v ends early\n%s", p, w.story(p))
		}
	})
}

func TestRationedRefusalsThatAreHalfMendedAreOneOutage(t *testing.T) {
	for seed := range uint64(30) {
		s := provider
		s.vps, s.shards, s.budget, s.plan.Seed = 1, 1, 150, seed
		w := newWorld(t, s).discoverProvider()
		mend := w.reroute(func(p path) bool { return p.dest < 50 }, "x1", "x1 deny1")
		w.reroute(func(p path) bool { return p.dest >= 50 && p.dest < 100 }, "x1", "x1 deny1")
		w.run(50 * second)
		mend()
		w.run(90 * second)
		if w.wantEvents(1); w.events()[0].Round > 1 || !w.events()[0].Status.Live() {
			w.Fatalf("on seed %d, half are still refused\n%s", seed, w)
		}
	}
}
